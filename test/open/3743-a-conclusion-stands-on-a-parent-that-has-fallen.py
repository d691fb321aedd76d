"""A conclusion counts though a parent has fallen with its crash. This is the rest of 3351.

Steps: two agents each observe a crash, derive "controls-pc" from it, and retract the crash. Each then observes another crash,
and derives "exploitable" from that and from its old "controls-pc".
Right: "exploitable" is 0, as "controls-pc" is. It is 2.
Promise: "A claim's parents are what it would fall without." (docs/concepts.md)
Cause: derivationsBeneath in internal/query/beneath.go asks only whether a derivation is withdrawn, and the new crash stands in for the old.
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
        for agent in 1, 2:
            crash = await say(node, agent, kind="observe", subject="bug", verdict="crashes")
            middle = await say(
                node, agent, kind="derive", subject="bug", verdict="controls-pc", parents=[crash]
            )
            await command(node, "retract", crash, "--body", "the wrong build", agent=agent)
            other = await say(node, agent, kind="observe", subject="bug", verdict="crashes")
            await say(
                node,
                agent,
                kind="derive",
                subject="bug",
                verdict="exploitable",
                parents=[middle] if CONTROL else [middle, other],
            )
        seen = await counts(node, "bug")
        need(seen["exploitable"] == 0, f"the counts are {seen}")
    return f"the counts are {seen}"


run(main)
