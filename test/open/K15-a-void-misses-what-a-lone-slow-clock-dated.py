"""A lone node whose clock is an hour slow dates a claim, and a void of the true span misses it.

Right: the count is 0, as it is with CONTROL, where the clock is right.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wrong_clock import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        node = lab.nodes[0]
        await lab.up()
        node.kill(signal.SIGTERM)
        start_fast(node, 0 if CONTROL else -3600)
        await lab.up()
        await observe(node, "png", 1)
        node.kill(signal.SIGTERM)
        await lab.up()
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
        count = (await counts(node, "png"))["exploitable"]
        figure = f"the count is {count}"
        need(count == 0, figure)
    return figure


run(main)
