"""A retry from before its node's refill gets 410, though its agent has said nothing in that finding since.

Steps: a node that is cut off takes an observation of one bug and one of another, and is wiped. Its agent retracts the other, which
leaves the retraction pending, and sends the first again. CONTROL leaves the retraction out.
Right: the same id.
Promise: this 410 is for an agent that "has since retracted or observed in that finding" (docs/reference/api.md).
Cause: a retraction whose parent is unknown may be in any finding, so the node takes it to be in all.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *
from expiring import stamp


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        node, *rest = lab.nodes
        split([node], rest)
        sighting = dict(kind="observe", subject="bug", verdict="exploitable", default_at=stamp())
        first = await say(node, **sighting)
        other = await say(node, kind="observe", subject="other bug", verdict="exploitable")
        wipe(node)
        split()
        await lab.up()
        if not CONTROL:
            _, reply = await node.call("/v1/claims", dict(kind="retract", parents=[other]))
            need(reply.get("status") == "pending", f"harness: the retraction got {reply}")
        code, again = await node.call("/v1/claims", sighting)
        need(again.get("id") == first, f"the retry got {code}, and not the first id")
    return "the retry got the same id"


run(main)
