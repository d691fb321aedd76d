"""Records are never dropped, so their memory and the time of each change grow for good. This shows their number alone.

Steps: under a total, change an agent's key 40 times. It signs nothing. Let the far horizon pass. CONTROL changes it once.
Right: the replaced keys' records go, so the lab has under 10 more than before.
Cause: no policy applies to records.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        await short_policy(lab, "--total", 20, "--reach", "--keep-count", 1)
        enrol = ("enrol", "agent", "idle", "--node", a.name)
        await authority(lab, a, *enrol)
        before = len((await a.get("/v1/records"))["records"])
        for _ in range(1 if CONTROL else 40):
            await authority(lab, a, *enrol, "--replace")
        await pass_horizon([a], which="far_horizon")
        after = len((await a.get("/v1/records"))["records"])
        figure = f"with the same members, the lab went from {before} records to {after}"
        need(after < before + 10, figure)
    return figure


run(main)
