"""A pager has --min-count 9. Bob sees a bug, and eight others see it after the commit of the fix. The pager reports it, and remembers the latest eight sightings.
While it is stopped, a resolve with the fix's time closes Bob's sighting, so the bug falls, and a new witness brings it back. The pager says nothing.

Promise: `watch --help`: with --open a bug that was resolved and is back "is always reported, as a fall and a rise".
Cause: internal/query/openclaims.go:chooseSightings gives at most eight (MostSightings), and OpenClaimsOf works out FellAtResolve only if one of those is closed.
With CONTROL there is one witness fewer, and the threshold is 8.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from pagers import *


async def main(scratch: Path) -> str:
    subject = "png read_row"
    needed = 8 if CONTROL else 9
    with make(scratch, 3) as lab:
        await lab.up()
        node = lab.nodes[0]
        finding = (await observe(node, subject, 1))[1]["finding"]
        await asyncio.sleep(0.1)
        fixed = datetime.now(timezone.utc).isoformat()
        await asyncio.sleep(0.1)
        for i in range(needed - 1):
            await observe(lab.nodes[1 + i // 4], subject, i % 4)
        await level(lab)
        async with Pager(scratch, "--min-count", str(needed), "--open") as pager:
            await pager.start(node)
            await pager.tells(subject)
            await pager.stop()
            await say(node, 3, kind="resolve", finding=finding, at=fixed)
            need(
                (await node.get(f"/v1/findings/{finding}"))["open_count"] == needed - 1,
                "harness: it did not fall",
            )
            await observe(node, subject, 2)
            await pager.start(node)
            await asyncio.sleep(8)
            told = pager.told(subject)
    figure = f"the open count went {needed}, {needed - 1}, {needed}, and the pager told {told}"
    need(told == ["rose", "fell", "rose"], figure)
    return figure


run(main)
