"""A retry from before its node's refill gets 410, if the claim went with the disk and its agent has since said the opposite.

Steps: a node that is cut off takes a retraction, and is wiped. Its agent observes again, and sends the retraction again. CONTROL keeps the disk.
Right: the same id, however late.
Cause: the node cannot tell a lost claim from a new one by a slow clock, and either guess can give a wrong count.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        node, *rest = lab.nodes
        seen = await say(node, kind="observe", subject="bug", verdict="exploitable")
        split([node], rest)
        retraction = dict(kind="retract", parents=[seen], default_at=datetime.now(timezone.utc).isoformat())
        first = await say(node, **retraction)
        node.kill() if CONTROL else wipe(node)
        split()
        await lab.up()
        await observe(node, "bug")
        code, again = await node.call("/v1/claims", retraction)
        need(again.get("id") == first, f"the retry got {code}, and not the first id")
    return "the retry got the same id"


run(main)
