"""One resolve closes Ann's 200 sightings. A second, by mistake, closes a regression that is dated among them too, and is retracted after a cut has thinned them. The bug stays closed.

Promise: retracting a resolve undoes it; a sighting that no resolve closes reopens the bug.
Cause: internal/retention/marking/deciders.go keeps all of a finding's standing sightings only up to mostPlain (128) old plain ones. Past that it keeps the ends and those that now reopen it.
With CONTROL the second resolve is retracted before the cut.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a = lab.nodes[0]
        sighting = dict(kind="observe", subject="crash", verdict="reported")
        first = await say(a, 1, **sighting, at=stamp(9000))
        await batch(a, [dict(sighting, at=stamp(8000 + i)) for i in range(199)], 1)
        await say(a, 2, kind="resolve", parents=[first])
        between = await say(a, 1, **sighting, at=stamp(8500))  # it comes late

        async def opened():
            await level(lab)
            return {
                (await n.get("/v1/findings?subject=crash"))["findings"][0]["open_count"] for n in lab.nodes
            }

        need(await opened() == {1}, "harness: the late sighting does not reopen the bug")
        mistake = await say(a, 3, kind="resolve", parents=[first])
        need(await opened() == {0}, "harness: the second resolve does not close it")
        if CONTROL:
            await say(a, 3, kind="retract", parents=[mistake])
        await noise(a, 10, at=stamp(7200))
        await noise(a, 10)
        await short_policy(lab, at_least="1h")
        await until(lambda: passed(lab.nodes, utc(7500)), 60, "harness: the drop")
        if not CONTROL:
            await say(a, 3, kind="retract", parents=[mistake])
        after = await opened()
        said = f"open_count was 1 before the second resolve, and is {after} once that is retracted; the sighting between reads {await codes(lab.nodes, between)}"
        need(after == {1}, said)
        return said


run(main)
