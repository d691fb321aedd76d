"""A node that was down for a restore of lost claims tells them as a heal does, and so pages resolved bugs.

Steps: bugs are confirmed, resolved and exported. Every disk is lost, and the lab goes on with `found --again`. The pager's node is stopped for a later restore.
Right: no page.
Promise: a restore "holds back every node's reads and streams" (docs/operations.md).
Cause: it has forgotten its watermarks, and so passes over only claims that had expired. CONTROL stops no node.
"""

import os
import shutil
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from expiring import *
from operator_steps import serving, step
from pagers import Pager

BUGS = [f"libpng bug {i}" for i in range(10)]


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        for agent in 0, 1:
            ids = await batch(
                a, [dict(kind="observe", subject=bug, verdict="exploitable") for bug in BUGS], agent
            )
        await batch(a, [dict(kind="resolve", parents=[i]) for i in ids])
        await step(a, "export", scratch / "export")
        for node in lab.nodes:
            node.kill()
            shutil.rmtree(node.dir / "data")
        await serving(*lab.nodes)
        await authority(lab, a, "found", "--again")
        await lab.up()
        async with Pager(scratch, "--open") as pager:
            await pager.start(b)
            for agent in 0, 1:
                await say(a, agent, kind="observe", subject="live", verdict="exploitable")
            await pager.tells("live")
            if not CONTROL:
                b.kill(signal.SIGTERM)
            await step(a, "restore", scratch / "export")
            await asyncio.sleep(15)
            await lab.up()
            await level(lab)
            await asyncio.sleep(20)
        paged = sum("rose" in pager.told(bug) for bug in BUGS)
        figure = f"{paged} of {len(BUGS)} resolved bugs were paged"
        need(not paged, figure)
    return figure


run(main)
