"""As 3502, but under a total: the resolve goes, a returning node now spares its old witnesses, and the fixed bug is open with count 2.

Steps: a bug is reported. One node of three is cut off, two of its agents report it too, and it goes down. The others resolve the bug and eight more, and
the far horizon passes. Start the node. With CONTROL the policy has no total.
Right: in every answer the finding is gone, or its open_count is 0.
Promise: the lab keeps "resolves, so that a node which comes back with old witnesses reopens no bug"; "No drop raises a count" (docs/expiry.md).
Cause: keepResolved in internal/retention/marking/resolved.go keeps only the latest far resolves, while unshared claims are now spared through a
restart. de97a1f passes only because the finding goes there, unshared witnesses and all.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        first = await say(a, kind="observe", subject="bug", verdict="exploitable")
        await level(lab)
        split([a, b], [c])
        for agent in (0, 1):
            await say(c, agent, kind="observe", subject="bug", verdict="exploitable")
        c.kill(signal.SIGTERM)
        split()
        await say(a, kind="resolve", parents=[first])
        for other in await noise(a, 8):
            await say(a, kind="resolve", parents=[other])
        await short_policy(lab, *(() if CONTROL else ("--total", "20")))
        await pass_horizon([a, b], which="horizon" if CONTROL else "far_horizon")

        async def come_back():
            await lab.up()
            await level(lab)
            await asyncio.sleep(1)

        found, back = set(), asyncio.create_task(come_back())
        while not back.done():  # the next cut takes the witnesses, which may be before the nodes agree
            code, answer = await a.call("/v1/findings?subject=bug")
            if code == 200:
                found |= {(f["count"], f["open_count"]) for f in answer["findings"]}
            await asyncio.sleep(0.005)
        await back
        answer = await a.get("/v1/findings?subject=bug")
        found |= {(f["count"], f["open_count"]) for f in answer["findings"]}
        figure = f"the fixed bug's count and open_count were {sorted(found)}"
        need(all(still_open == 0 for _, still_open in found), figure)
    return figure


run(main)
