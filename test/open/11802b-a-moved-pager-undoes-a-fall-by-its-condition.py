"""Eleven nodes split six to five, and both sides answer. On the larger side a paged bug loses the verdict that the pager's --if asks for, and the pager reports its fall.
It is then moved to a node of the smaller side, and pages the bug again, though nobody has seen it since. After the heal it reports the fall again.

Right: one rise and one fall.
Promise: (cutting nodes off causes no wrong answer), and to
Cause: internal/tools/notify/rule.go:rise holds a rise back only if the fall had a later version of the finding itself. A fall by --if, or by a link, leaves that version as it was.
With CONTROL there is no split.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from pagers import *

BUG = "png read_row"


async def main(scratch: Path) -> str:
    with make(scratch, 11) as lab:
        await lab.up()
        larger, smaller = lab.nodes[:6], lab.nodes[6:]
        a, b = larger[:2]
        async with Pager(scratch, "--verdict", "reported", "--if", "exploitable:1") as pager:
            await pager.start(a)
            verdict = await say(a, kind="observe", subject=BUG, verdict="exploitable")
            for node in (a, b):
                await say(node, 1, kind="observe", subject=BUG, verdict="reported")
            await pager.tells(BUG)
            await level(lab)
            if not CONTROL:
                split(larger, smaller)
            await asyncio.sleep(7)
            await say(a, kind="retract", parents=[verdict])
            await pager.tells(BUG, 2)
            await asyncio.sleep(1)
            await pager.stop()
            need(await ready(smaller[0], 30), "harness: the smaller side is not ready")
            await pager.start(smaller[0])
            await asyncio.sleep(12)
            split()
            await level(lab)
            await asyncio.sleep(12)
        told = pager.told(BUG)
    figure = f"the bug rose and fell once, and the pager reported {told}"
    need(told == ["rose", "fell"], figure)
    return figure


run(main)
