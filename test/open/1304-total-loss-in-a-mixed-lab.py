"""While one node runs 1a5a7f9, a lab that has lost every disk begins again, and its upgraded nodes export nothing with exit code 0.

Promise: a lab that has lost every disk answers no read and gives no export until a restore has finished.
Steps: two nodes of three are upgraded. Every data/ is removed, and the nodes start. An upgraded one exports to a pipe.
Got: exit code 0, and no claim. Right: a refusal.
CONTROL=1: all three are upgraded.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
os.environ.setdefault("RELEASED", "1a5a7f9")
from faults import *


async def main(scratch):
    with Lab(scratch, 3, binary=released(scratch) / "echomem") as lab:
        await lab.up()
        await observe(lab.nodes[0], "s")
        await lab.agree(1)
        for node in lab.nodes:
            wipe(node)
        for node in lab.nodes[: 3 if CONTROL else 2]:
            node.binary = build(scratch)
        for node in lab.nodes:
            node.start()
        await ready(lab.nodes[0], 10)
        code, _ = await cli(lab.nodes[0], "export", "-")
        need(code != 0, "an empty export succeeds after the loss of every disk")
    return "the export is refused"


run(main)
