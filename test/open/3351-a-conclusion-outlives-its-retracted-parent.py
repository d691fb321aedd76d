"""A conclusion goes on counting after its only parent is retracted, if that parent is a derivation.

Steps: two agents each observe a crash, derive "controls-pc" from it, and derive "exploitable" from that. Each finds that
"controls-pc" was wrong, and retracts it. The crashes are still true, so they leave those alone, as MCP's retract tells them to.
Right: "exploitable" falls from 2 to 0, as it does when the parent is an observation. Or the retraction says what it has left standing.
It stays at 2 with "stands": true, cited_withdrawn is 0, and `explain` names nothing that is withdrawn.
Promise: "A claim's parents are what it would fall without." (docs/concepts.md). MCP's derive says of parents: "it would fall without them".
docs/reference/counting.md speaks only of roots, so the two pages disagree.
Cause: query/basis.go, basis, and chains.go judge a conclusion by its observations alone; no derivation on the way is looked at.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        await lab.up()
        steps = []
        for node in lab.nodes:
            crash = await say(node, kind="observe", subject="bug", verdict="crashes")
            how = {"kind": "observe"} if CONTROL else {"kind": "derive", "parents": [crash]}
            middle = await say(node, subject="bug", verdict="controls-pc", **how)
            steps.append(
                (
                    middle,
                    await say(node, kind="derive", subject="bug", verdict="exploitable", parents=[middle]),
                )
            )
        await level(lab)
        need((await counts(lab.nodes[0], "bug"))["exploitable"] == 2, "harness: the conclusions do not count")
        warned = True
        for node, (middle, top) in zip(lab.nodes, steps):
            out = await command(node, "retract", middle, "--body", "the register was not ours")
            warned = warned and ("exploitable" in out or top[17:25] in out)
        await level(lab)
        seen = await counts(lab.nodes[0], "bug")
        need(seen["exploitable"] == 0 or warned, f"both parents are retracted, and the counts are {seen}")
    return "the conclusions fell with their parents"


run(main)
