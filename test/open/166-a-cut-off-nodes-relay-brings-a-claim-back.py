"""A claim that has expired comes back, if a cut-off node still holds it and relays it.

Right: it stays gone, as it does with CONTROL, where nobody relays it.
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
        claim = await say(a, kind="observe", subject="bug", verdict="v")
        await level(lab)
        split([a, b], [c])
        await short_policy(lab)
        await pass_horizon([a, b])
        need(await codes([a], claim) == [410], "harness: the claim has not expired")
        if not CONTROL:
            await say(c, kind="relay", parents=[claim])
        split()
        await level(lab)
        figure = f"the expired claim gets {await codes(lab.nodes, claim)}"
        need(await codes([a], claim) == [410], figure)
    return figure


run(main)
