"""A conclusion that has lost one of three branches loses another, and keeps its version, so a moved pager pages a closed bug again.

Right: the pager holds that old news back, as with CONTROL, where the conclusion itself is retracted.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from pagers import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        await lab.up()

        async def derive(verdict, *parents):
            return await say(a, kind="derive", subject="bug", verdict=verdict, parents=parents)

        old = await derive(
            "controls-pc", await say(a, kind="observe", subject="old crash", verdict="crashes")
        )
        first = (await observe(a, "bug", 1))[1]
        await say(a, 1, kind="resolve", parents=[first["id"]])
        crash = await say(a, kind="observe", subject="new crash", verdict="crashes")
        third = await say(a, kind="observe", subject="third crash", verdict="crashes")
        branches = [await derive("controls-pc", root) for root in (crash, third)]
        conclusion = await derive("exploitable", old, *branches)
        await say(a, kind="retract", parents=[third])
        await level(lab)
        async with Pager(scratch, "--open", "--min-count", "1", "--verdict", "exploitable") as pager:
            await pager.start(a)
            await pager.tells("bug")
            split([a], [b, c])
            await say(a, kind="retract", parents=[conclusion if CONTROL else crash])
            await pager.tells("bug", 2)
            await pager.stop()
            await asyncio.sleep(6)
            await pager.start(b)
            await asyncio.sleep(10)
            new, behind = [await n.get(f"/v1/findings/{first['finding']}?stale=true") for n in (a, b)]
            figure = f"open_count {behind['open_count']} and {new['open_count']}, one version: {new['version'] == behind['version']}; the pager said {pager.told('bug')}"
            need(pager.told("bug") == ["rose", "fell"], figure)
    return figure


run(main)
