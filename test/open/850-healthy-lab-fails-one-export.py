"""A lab that has lost nothing has one export fail, once a finding in the last backup has rightly expired with all else in it.

HOW=void (the default), revoke, or keep (--keep-count is raised, and later lowered again). CONTROL=1 leaves that out.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    how = None if CONTROL else os.environ.get("HOW", "void")
    with make(scratch, 3) as lab:
        a, backup, key = lab.nodes[0], scratch / "backup", ("--authority", lab.root / "authority.key")
        await lab.up()
        await retain(lab, "--claims", 10, "--at-least", "2s", "--step", "1s", grace="1s")
        for agent in (1, 2):
            await say(a, agent, kind="observe", subject="confirmed", verdict="v")
        await command(a, "export", backup)
        if how == "void":
            await command(a, "void", "agent", a.agents[2]["name"], "--since", "1h", "--until", "now", *key)
        elif how == "revoke":
            await command(a, "revoke", "agent", a.agents[2]["name"], *key)
        elif how == "keep":
            await retain(lab, "--keep-count", 3, grace="1s")

        async def a_day():
            before = (await a.status())["expired"]
            await asyncio.sleep(1.2)
            await batch(
                a, [dict(kind="observe", subject=f"s {random.random()}", verdict="v") for _ in range(12)]
            )
            await asyncio.sleep(1.2)
            await batch(
                a, [dict(kind="observe", subject=f"s {random.random()}", verdict="v") for _ in range(12)]
            )

            async def collected():
                return (await a.status())["expired"] > before

            await until(collected, 40, "harness: a collection")
            await asyncio.sleep(2)

        await a_day()
        if how == "keep":
            await retain(lab, "--keep-count", 2, grace="1s")
        nights = []
        for _ in range(3):
            await a_day()
            nights.append(await cli(a, "export", backup))
        need(
            not any(c for c, _ in nights),
            f"three nights gave {[c for c, _ in nights]}: {nights[-1][1].strip()[:150]}",
        )
        return "every night has its backup"


run(main)
