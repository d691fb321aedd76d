"""Under a total, a watch that starts afresh at its old place replays a fall that never happened.

Steps: confirm a bug, and note a watch's id. Two more agents see it, one retracts, and a fifth sees it until the first two witnesses have expired.
Watch from that id with ~ before it. With CONTROL nothing expires.
Right: no fall, since the count was never under 2.
Cause: the replay counts only the claims that are left, among which the count goes 1, 2, 1, 2.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *

WATCH = "/v1/watch?min_count=2"


def watch(node, *headers):
    """The lines that a watch sends in 2 s."""
    headers = (f"Authorization: Bearer {node.agents[0]['token']}", *headers)
    curl = ["curl", "-sN", "--noproxy", "*", "-m", "2", *(f"-H{h}" for h in headers), node.api + WATCH]
    return subprocess.run(curl, capture_output=True, text=True).stdout.splitlines()


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]

        async def see(agent):
            return await say(a, agent, kind="observe", subject="bug", verdict="exploitable")

        await see(0)
        second = await see(1)
        await asyncio.sleep(8)  # so that a horizon falls between these and the rest
        await observe(a, "kept", 0), await observe(a, "kept", 1)
        place = [line[3:].strip() for line in watch(a) if line.startswith("id:")][-1]
        await see(2)
        await say(a, 3, kind="retract", parents=[await see(3)])
        await see(4)

        async def thinned():
            await see(4)  # it is still reported
            await noise(a, 10)
            return await codes([a], second) == [410]

        if not CONTROL:
            await short_policy(lab, "--total", "20", "--witnesses", "2", at_least="8s")
            await until(thinned, 30, "harness: the drop")
        lines = watch(a, f"Last-Event-ID: ~{place}")
        events = [json.loads(line[5:]) for line in lines if line.startswith("data:")]
        told = [("fell" if e.get("fell") else "stands", e["count"]) for e in events if e["subject"] == "bug"]
        need(told, f"harness: the watch sent {lines[:2]}")
        figure = f"the bug's count was never under 2, and the watch sent {told}"
        need(all(count >= 2 for _, count in told), figure)
    return figure


run(main)
