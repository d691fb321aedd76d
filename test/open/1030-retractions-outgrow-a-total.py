"""--total with --reach does not bound a store, since retractions stay for good.

Steps: publish 15,000 lone claims, and retract 2% of them. Set a total of 100, and let the far horizon pass them all. CONTROL retracts none.
Right: the node holds about 100 claims, and at most twice that.
Cause: no policy lets a retraction go, as the claim that it withdrew could come back.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *

TOTAL = 100


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        ids = await noise(a, 15000)
        if not CONTROL:
            await batch(a, [dict(kind="retract", parents=[claim]) for claim in ids[::50]], 4)
        await short_policy(lab, "--total", TOTAL, "--reach", "--keep-count", 1)
        await pass_horizon([a], which="far_horizon")
        await asyncio.sleep(3)
        held = (await a.status())["claims"]
        figure = f"under a total of {TOTAL} the node holds {held} claims"
        need(held <= 2 * TOTAL, figure)
    return figure


run(main)
