"""A voided `resolve --at` that a total has dropped closes its bug again, if the same command is repeated after the policy was loosened.

Steps: as 13201, but the bug is older than the horizon, so the resolve gets a later id (0.6.0 refuses it with 410). It is voided by id, and the far horizon drops it.
The operator runs `retain --all`. The agent's job runs the very same command: exit 0, a second id, and the open count falls from 2 to 0. CONTROL keeps the policy, and the repeat is refused.
Promise: docs/expiry.md: "If a void of that agent may name an expired attempt of it, it gets 410".
Cause: internal/publish/resolve.go:checkVoidsByName returns early if the fix is not before the present horizon, which a looser policy takes back.
Fix to try: use max(s.LabHorizon(), s.Registry.View().Loosened(r.Now)), as order.go:afterOf does for a default_at.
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
        await short_policy(lab)
        await pass_horizon(lab.nodes, utc(-3))
        await all_ready(lab.nodes)
        resolve = ("resolve", seen["finding"], "--at", stamp(3600), "--body", "fixed in 9f2c1e")
        first = re.search(r"[0-9a-f]{16}-[0-9a-f]{64}", await command(a, *resolve, agent=2))[0]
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
            return await passed(lab.nodes, made + timedelta(seconds=6), "far_horizon") and set(
                await codes(lab.nodes, first)
            ) == {410}

        await until(dropped, 90, "harness: the far horizon's move")
        await asyncio.sleep(3)
        if not CONTROL:
            await authority(lab, a, "retain", "--all", "--yes")
        await asyncio.sleep(3)
        await all_ready(lab.nodes)
        before = await opened()
        code, _ = await cli(a, *resolve, agent=2)
        after = await opened()
        figure = f"the voided command, run again, exits with {code}, and the open count goes from {before} to {after}"
        need(after == before, figure)
        return figure


run(main)
