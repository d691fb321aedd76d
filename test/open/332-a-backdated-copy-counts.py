"""A backdated copy of one of an agent's two runs is a second witness.

Right: the count is 1, as it is with CONTROL, where the copy is dated now.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        earlier = (datetime.now(timezone.utc) - timedelta(minutes=1)).isoformat()
        for job in ("job-1", "job-2"):
            await observe(node, "png", run=job)
        _, copy = await observe(node, "png", 1, run="job-1", **({} if CONTROL else {"at": earlier}))
        found = (await node.get("/v1/findings/" + copy["finding"]))["count"]
        figure = f"count is {found}"
        need(found == 1, figure)
    return figure


run(main)
