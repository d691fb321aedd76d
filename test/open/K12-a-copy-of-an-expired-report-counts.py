"""Expiry forgets runs, so a late copy of an expired report is a second witness beside its author.

Steps: an agent reports job-1, which expires, and then job-2. Another agent copies job-1. CONTROL sets no policy.
Right: the count is 1.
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
        _, first = await observe(node, "png", run="job-1")
        if not CONTROL:
            await retain(lab, "--claims", "1", "--at-least", "2s", "--step", "1s")

            async def dropped():
                await observe(node, f"other {now()}")
                return (await node.call(f"/v1/claims/{first['id']}"))[0] == 410

            await until(dropped, 60, "harness: the drop")
        await observe(node, "png", run="job-2")
        await observe(node, "png", 1, run="job-1")
        found = (await node.get("/v1/findings/" + first["finding"]))["count"]
        figure = f"count is {found}"
        need(found == 1, figure)
    return figure


run(main)
