"""A backdated claim expires between two backups if its node is away at the cut, and the backup's node has restarted.

Right: it stays until the next run, as it does with CONTROL, where its node runs on.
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
        await noise(a, 10)
        code, out = await cli(a, "backup", scratch / "backups")
        need(code == 0, f"harness: {out}")
        a.kill(signal.SIGTERM)
        await lab.up()
        claim = await say(c, kind="observe", subject="late", verdict="v", at=stamp(7200))
        await level(lab)
        if not CONTROL:
            c.kill()
        await short_policy(lab, at_least="1h")
        await until(lambda: passed([a, b], utc(7000)), 60, "harness: the drop")
        figure = f"before the next run, the claim gets {await codes([a], claim)}"
        need(await codes([a], claim) == [200], figure)
    return figure


run(main)
