"""A backdated claim expires between two backups if every node's disk is replaced meanwhile.

Right: it stays until the next run, as it does with CONTROL, where one disk stays.
"""

import os
import shutil
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        await noise(a, 10)
        code, out = await cli(a, "backup", scratch / "backups")
        need(code == 0, f"harness: {out}")
        claim = await say(c, kind="observe", subject="late", verdict="v", at=stamp(7200))
        await level(lab)
        for node in lab.nodes[CONTROL:]:
            node.kill()
            shutil.rmtree(node.dir / "data")
            await lab.up()
            await level(lab)
        await short_policy(lab, at_least="1h")
        await until(lambda: passed([a, b], utc(7000)), 60, "harness: the drop")
        figure = f"before the next run, the claim gets {await codes([a], claim)}"
        need(await codes([a], claim) == [200], figure)
    return figure


run(main)
