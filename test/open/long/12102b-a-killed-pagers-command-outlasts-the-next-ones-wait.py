"""A pager is killed while its --exec command hangs on a rise, and is started again. The new pager waits 5 minutes for that command, and then repeats the rise and delivers the bug's fall.
The old command then delivers its rise, so the receiver's last word is that the bug stands, for good. It takes six minutes.

Promise: `--exec` gets reports in order, and a kill repeats only the current one.
Cause: the pager (cmd/echomem) waits for the old command's lock for 5 minutes, and then goes on without ending that command.
With CONTROL the command takes 9 s.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from pagers import *

SLOW = 9 if CONTROL else 325


async def main(scratch: Path) -> str:
    got = scratch / "delivered"
    got.touch()
    hook = f"report=$(cat); if mkdir {scratch}/first 2>/dev/null; then sleep {SLOW}; fi; printf '%s\\n' \"$report\" >> {got}"
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]

        def pager():
            flags = ["watch", "--min-count", "2", "--state", scratch / "pager.state", "--exec", hook]
            return subprocess.Popen(
                [node.binary, *flags], env=node.env(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )

        async def began():
            return (scratch / "first").exists()

        await observe(node, "png read_row", 0)
        second = (await observe(node, "png read_row", 1))[1]["id"]
        running = pager()
        try:
            await until(began, 20, "harness: the first delivery")
            end = now() + SLOW + 15
            running.kill()
            running.wait()
            running = pager()
            await say(node, 1, kind="retract", parents=[second])
            while now() < end:
                await asyncio.sleep(0.2)
                if running.poll() is not None:  # it may refuse to start while the old command runs
                    running = pager()
        finally:
            running.kill()
            running.wait()
    told = [
        f"{r['report']} {'fell' if r.get('fell') else 'rose'}"
        for r in map(json.loads, got.read_text().splitlines())
    ]
    figure = f"the bug has fallen, and the receiver got {told}"
    need(told and told[-1].endswith("fell"), figure)
    return figure


run(main)
