"""Ann sees a crash 200 times. A node that is cut off holds all but one, and resolves the finding while the lab thins that flood, and drops the one. The bug reads as closed.

Promise: a sighting that the resolver's node did not hold reopens the bug; a drop changes no count of a finding that it keeps.
Cause: internal/retention/marking/deciders.go keeps all of a finding's standing sightings only up to mostPlain (128) old plain ones. Past that it keeps the ends and those that now reopen it.
With CONTROL the policy comes only after the heal.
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
        sighting = dict(kind="observe", subject="crash", verdict="reported")
        first = await say(a, 1, **sighting, at=stamp(9000))
        await batch(a, [dict(sighting, at=stamp(8000 + i)) for i in range(198)], 1)
        await say(a, 2, kind="relay", parents=[first])  # which keeps the finding
        await level(lab)
        split(most, [away])
        between = await say(a, 1, **sighting, at=stamp(8500))
        await say(away, 1, kind="resolve", parents=[first])
        await noise(a, 10, at=stamp(7200))
        await noise(a, 10)

        async def drop(nodes):
            await short_policy(lab, at_least="1h")
            await until(lambda: passed(nodes, utc(7500)), 90, "harness: the drop")

        if not CONTROL:
            await drop(most)
        split()
        await level(lab)
        if CONTROL:
            await drop(lab.nodes)
            await level(lab)
        found = [(await node.get("/v1/findings?subject=crash"))["findings"][0] for node in lab.nodes]
        need(all(f["resolves"] == 1 for f in found), "harness: the resolve has not spread")
        opened, held = {f["open_count"] for f in found}, set(await codes(lab.nodes, between))
        said = f"the resolver never held the sighting between, which reads {held}; open_count is {opened}"
        need(opened == {1}, said)
        return said


run(main)
