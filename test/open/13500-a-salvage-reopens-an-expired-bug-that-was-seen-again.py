"""Under a total, `salvage` brings back a fixed bug's sightings without its resolve, if one agent has seen the bug again since it expired. The bug then reads as confirmed and open, also after further cuts.

Steps: as 12206, but after the bug and its resolve have expired whole, one agent reports it once more. By the whole history, one witness is open.
Promise: (no wrong answer), and docs/expiry.md (what a resolve undid stays undone). 0.6.0 does the same; the code before fc166915 did not, but had 13352.
Cause: internal/store/lapsedfindings.go:askLab takes a finding that the lab has for one whose resolves it has too. That is not so of one that expired and began again.
No small fix is known: the lab cannot tell this from 13352. CONTROL leaves out the new sighting.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 4) as lab:
        await lab.up()
        *rest, retired = lab.nodes
        a, b, c = rest
        sighting = await stored(a, "bug")
        await stored(b, "bug")
        await level(lab)
        retired.kill(signal.SIGTERM)
        await authority(lab, a, "retire", retired.name)
        resolve = await say(a, kind="resolve", parents=[sighting])
        await short_policy(lab, "--total", 30, "--reach", claims=10)

        async def work():
            subject = f"confirmed {now()}"
            for agent in (0, 1):
                await observe(a, subject, agent)

        async def gone():
            await work()
            return set(await codes(rest, sighting) + await codes(rest, resolve)) == {410}

        async def open_count():
            return max([0, *(f["open_count"] for f in (await b.get("/v1/findings?subject=bug"))["findings"])])

        await until(gone, 90, "harness: the expiry of the fixed bug")
        await asyncio.sleep(4)
        if not CONTROL:
            await stored(c, "bug")
        await asyncio.sleep(1)
        print(await step(a, "salvage", retired.dir, "--dir", a.dir))
        await asyncio.sleep(2)
        first, moment = await open_count(), utc()

        async def cut():
            if not CONTROL:
                await stored(c, "bug")
            await work()
            await asyncio.sleep(0.3)
            return await passed(rest, moment)

        await until(cut, 60, "harness: a further cut")
        await asyncio.sleep(2)
        later = await open_count()
        figure = f"the bug's open count is {first} after the salvage, and {later} after a further cut"
        need(max(first, later) <= 1, figure)
    return figure


run(main)
