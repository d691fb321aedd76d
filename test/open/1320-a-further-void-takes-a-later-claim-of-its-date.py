"""A void of a span withdraws an honest claim from after it, which has the date of one that was backdated within it.

Right: the count is 1, as it is with CONTROL, where nothing is published in the span.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node, old = lab.nodes[0], (datetime.now(timezone.utc) - timedelta(hours=1)).isoformat()
        if not CONTROL:
            await observe(node, "wrong", 1, at=old)
        await command(
            node,
            "void",
            "agent",
            node.agents[1]["name"],
            "--since",
            "10m",
            "--until",
            "now",
            "--authority",
            lab.root / "authority.key",
        )
        await observe(node, "png", 1, at=old)
        count = (await counts(node, "png"))["exploitable"]
        figure = f"the count is {count}"
        need(count == 1, figure)
    return figure


run(main)
