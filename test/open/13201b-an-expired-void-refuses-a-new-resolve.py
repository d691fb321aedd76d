"""An agent's resolve is voided, and a total later drops it. The agent then resolves the bug anew, with the same time of the fix and another body, and gets 410. Only another agent can make that resolve.

Promise: (a void withdraws an origin's claims in a span or by name, and no later ones), and docs/triage.md, by which `resolve --at` takes a fix from before the horizon.
Cause: a void names only ids and a range of dates, so internal/publish/resolve.go takes every resolve of that agent with a fix in that range for the one that has expired.
With CONTROL another agent resolves.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, _ = lab.nodes
        built = dict(built_at=stamp(7200))
        for node in a, b:
            _, seen = await observe(node, "png crash", **built)
        await level(lab)
        resolve = ("resolve", seen["finding"], "--at", stamp(3600), "--body", "fixed in 9f2c1e")
        await command(a, *resolve, agent=2)
        await asyncio.sleep(1)
        await authority(
            lab, a, "void", "agent", a.agents[2]["name"], "--since", stamp(60), "--until", stamp()
        )

        async def opened():
            await level(lab)
            return (await a.get(f"/v1/findings/{seen['finding']}"))["open_count"]

        need(await opened() == 2, "harness: the resolve is not voided")
        await short_policy(lab, "--total", 20)
        made = utc()

        async def dropped():  # the bug is still reported, and confirmed findings fill the total
            others = [dict(kind="observe", subject=f"other {random.random()}", verdict="v") for _ in range(8)]
            for node in a, b:
                await batch(node, others)
                await observe(node, "png crash", **built)
            await asyncio.sleep(0.7)
            return await passed(lab.nodes, made + timedelta(seconds=6), "far_horizon")

        await until(dropped, 90, "harness: the far horizon's move")
        await all_ready(lab.nodes)
        before = await opened()
        code, _ = await cli(a, *resolve[:4], "--body", "fixed for good in 77ab01", agent=3 if CONTROL else 2)
        after = await opened()
        figure = f"the new resolve exits with {code}, and the open count goes from {before} to {after}"
        need(code == 0 and after == 0, figure)
        return figure


run(main)
