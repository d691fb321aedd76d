"""A resolve from a fast clock hides a later crash that gives `built_at`.

Right: the open count is 1, as it is with CONTROL, where the clock is right.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    def at(seconds):
        return (datetime.now(timezone.utc) + timedelta(seconds=seconds)).isoformat()

    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        _, seen = await observe(node, "png")
        await say(node, kind="resolve", parents=[seen["id"]], default_at=at(0 if CONTROL else 300))
        await observe(node, "png", 1, built_at=at(0))
        count = (await node.get("/v1/findings/" + seen["finding"]))["open_count"]
        figure = f"the open count is {count}"
        need(count == 1, figure)
    return figure


run(main)
