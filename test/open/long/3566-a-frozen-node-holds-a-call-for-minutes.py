"""A call to a frozen node takes 90 s in Python, and 2 to 4 minutes in a command, where the manual gives 60 s and 15 s of retries.

Steps: stop a node with SIGSTOP. Run `echomem observe`, `echomem resolve CLAIM` and Python's `observe`.
Right: each has failed within 80 s.
Promise: "Both clients retry a call for 15 s ... A frozen node is a time-out after at most 60 s of silence" (docs/agents.md)
Cause: Client.retry in client/client.go and Transport.retry in Python begin the time for retries only when the first attempt has
failed, so a time-out is always tried again in full. `resolve`, `--stale` and MCP's reads also ignore the failure of a first call, and make the next.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        claim = await say(node, kind="observe", subject="bug", verdict="exploitable")
        node.kill() if CONTROL else node.process.send_signal(signal.SIGSTOP)
        commands = {
            "observe": [lab.binary, "observe", "bug", "exploitable"],
            "resolve": [lab.binary, "resolve", claim],
            "Python": [
                sys.executable,
                "-B",
                "-c",
                "import echomem; echomem.Client().observe('bug', 'exploitable')",
            ],
        }
        calls = {
            name: subprocess.Popen(c, env={**node.env(), "PYTHONPATH": "python"}, stderr=subprocess.DEVNULL)
            for name, c in commands.items()
        }
        began = now()
        while (
            waiting := [name for name, call in calls.items() if call.poll() is None]
        ) and now() - began < 80:
            await asyncio.sleep(0.5)
        for call in calls.values():
            call.kill()
            call.wait()
        figure = f"still waiting after {now() - began:.0f} s: {', '.join(waiting) or 'none'}"
        need(not waiting, figure)
    return figure


run(main)
