"""A node that crashes and returns on a new machine at a new address is never covered.

Steps: kill one node of three, and silence its address. Start a copy of its folder at another. With CONTROL it stops cleanly.
Right: its peers cover 3 of 3 again.
Cause: an image that is started while its original runs on behind a cut looks the same, so only --moved ends the doubt.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        a, b, old = lab.nodes
        await lab.up()
        await stored(old, "before")
        await covering(lab.nodes, 3)
        old.kill(signal.SIGTERM if CONTROL else signal.SIGKILL)
        moved = lab.nodes[2] = twin(old, scratch / "new", "127.0.1.9", 7500)
        split([old], lab.nodes)
        await serving(moved)
        await asyncio.sleep(25)
        connected = [(await node.status()).get("connected") for node in (a, b)]
        figure = f"25 s after the move its peers cover {connected} of 3"
        need(connected == [3, 3], figure)
    return figure


run(main)
