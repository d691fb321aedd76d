"""As 3503, but the agent that fixed a bug resolves it three more times in a bad spell. Under a total, a void of that spell reopens the bug.

Steps: two agents confirm a bug, and a third resolves it. Much later it resolves it three times more. Let the far horizon pass the first
resolve, and void the later spell. With CONTROL there is no total.
Right: open_count stays 0.
Promise: "expiry never raises" a count (docs/guarantees.md). docs/reference/counting.md gives the limit of three, but not this effect.
Cause: Reasons.Resolves in internal/counting/reasons.go keeps an origin's latest three, and a void takes only a span. One void can take all
three, and leave valid an earlier one that has gone.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        await lab.up()
        a, day = lab.nodes[0], 86400

        async def numbers():
            return [
                (f["count"], f["open_count"]) for f in (await a.get("/v1/findings?subject=bug"))["findings"]
            ]

        seen = [
            await say(a, agent, kind="observe", subject="bug", verdict="exploitable", at=stamp(90 * day))
            for agent in (0, 1)
        ]
        await say(a, 2, kind="resolve", parents=seen[:1], at=stamp(80 * day))
        for agent in (0, 1):
            await batch(
                a,
                [
                    dict(kind="observe", subject=f"other {i}", verdict="v", at=stamp(50 * day - 3600 * i))
                    for i in range(500)
                ],
                agent,
            )
        for ago in (10.2, 10.1, 10):
            await say(a, 2, kind="resolve", parents=seen[:1], at=stamp(ago * day))
        await noise(a, 100, at=stamp(5 * day))
        await authority(
            lab, a, "retain", "--claims", "50", *(() if CONTROL else ("--total", "400")), "--now", "--yes"
        )
        await until(lambda: passed(lab.nodes, utc(9 * day)), 30, "harness: the drop")
        if not CONTROL:
            await until(lambda: passed(lab.nodes, utc(70 * day), "far_horizon"), 40, "harness: the far drop")
        await level(lab)
        before = await numbers()
        await authority(
            lab, a, "void", "agent", a.agents[2]["name"], "--since", "11d", "--until", "9d", "--dated-only"
        )
        after = await numbers()
        figure = f"the fixed bug's count and open_count were {before}, and after the void of three later resolves are {after}"
        need(all(still_open == 0 for _, still_open in after), figure)
    return figure


run(main)
