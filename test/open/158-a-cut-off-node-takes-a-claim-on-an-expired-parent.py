"""A node that was cut off before the first policy gives 202 for a relay of an expired claim, which then waits for good.

Right: it is refused, or accepted after the heal, as it is with CONTROL, where there is no policy.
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
        split([a, b], [c])
        parent = await say(a, kind="observe", subject="bug", verdict="v")
        if not CONTROL:
            await short_policy(lab)
            await pass_horizon([a, b])
        code, _ = await c.call("/v1/claims", dict(kind="relay", parents=[parent]))
        split()
        await all_ready(lab.nodes)
        await asyncio.sleep(15)
        pending = (await c.status())["pending"]
        figure = f"the relay got {code}, and after the heal {pending} claims are pending"
        need(not pending, figure)
    return figure


run(main)
