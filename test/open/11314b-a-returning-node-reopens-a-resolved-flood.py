"""All ten nodes hold Ann's 200 old sightings of a bug. One node is down while a policy with no total thins them, and the lab then resolves the bug.
When that node starts again, expired sightings return everywhere, and the bug is open, though nobody has seen it since.

Promise: all nodes drop the same claims, and "a drop is never undone";
Cause: internal/retention/marking/deciders.go thins a finding with over mostPlain (128) old plain sightings. The node marks for the cut that it missed with a resolve
that came after that cut, and so could not list what had gone. It takes those for regressions, and keeps them.
With CONTROL no node is down.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 10) as lab:  # so that one node is a tenth, and a drop waits for it only one grace
        await lab.up()
        *most, away = lab.nodes
        a = most[0]
        crash = dict(kind="observe", subject="crash", verdict="reported")
        seen = await batch(a, [dict(crash, at=stamp(9000 - 5 * i)) for i in range(200)], 1)
        await say(a, 2, kind="relay", parents=seen[:1])  # which keeps the finding
        await noise(a, 10, at=stamp(7200))
        await noise(a, 10)
        await level(lab)
        if not CONTROL:
            away.kill(signal.SIGTERM)
        await short_policy(lab, claims=10, at_least="1h")

        async def dropped():
            return set(await codes(most, seen[1])) == {410}

        await until(dropped, 90, "harness: the drop")

        async def numbers(nodes):
            found = [(await node.get("/v1/findings?subject=crash"))["findings"][0] for node in nodes]
            return {(f["count"], f["open_count"]) for f in found}

        await asyncio.sleep(8)
        await say(a, 3, kind="resolve", parents=seen[-1:])
        before = await numbers([a])
        need(not any(opened for _, opened in before), "harness: the resolve does not close it")
        await lab.up()
        await level(lab)
        await asyncio.sleep(10)
        await level(lab)
        after = await numbers(lab.nodes)
        said = f"count and open_count were {before} after the resolve, and are {after} with no new claim"
        need(after == before, said)
        return said


run(main)
