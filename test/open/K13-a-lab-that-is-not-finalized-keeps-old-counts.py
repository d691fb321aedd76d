"""A lab that has not run `upgrade finalize` keeps the wrong counts of the release that made it.

Steps: the last release makes a lab, whose node is then upgraded. An agent derives "exploitable" from its "controls-pc", and retracts that.
Right: the count is 0, as it is with CONTROL, which finalizes first. It is 1, since a node that went back would say so.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with Lab(scratch, 1, "--hosts", "127.0.1.1", binary=os.environ["ECHOMEM_BEFORE"]) as lab:
        (node,) = lab.nodes
        node.binary = os.environ["ECHOMEM"]
        await lab.up()
        if CONTROL:
            await command(node, "upgrade", "finalize", "--authority", next(scratch.rglob("authority.key")))
        chain = [(await observe(node, "bug", verdict="crashes"))[1]]
        for verdict in ("controls-pc", "exploitable"):
            request = {"kind": "derive", "subject": "bug", "verdict": verdict, "parents": [chain[-1]["id"]]}
            chain.append((await node.call("/v1/claims", request))[1])
        await command(node, "retract", chain[1]["id"])
        count = (await node.get("/v1/findings/" + chain[2]["finding"]))["count"]
        figure = f"the count is {count}"
        need(count == 0, figure)
    return figure


run(main)
