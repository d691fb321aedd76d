"""Equal disks that fill together under large batches leave nodes that cannot write, and so refuse reads.

Promise: a node keeps room for its peers' claims, so that a full lab answers reads.
Steps: three nodes have 48 MiB each. An agent on each sends batches of 1,000 until it gets 507.
Got: 503 on one or two, 30 s later. Right: 200 on all.
CONTROL=1: the disks are filled through one node, 50 claims at a time.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from disks import *


async def main(scratch):
    with on_small_disks(scratch, 3, 48) as lab:
        await lab.up()
        await (fill(lab.nodes[0], 50) if CONTROL else asyncio.gather(*(fill(n, 1000) for n in lab.nodes)))
        await asyncio.sleep(30)
        codes = [(await n.call("/v1/findings?limit=1"))[0] for n in lab.nodes]
        need(set(codes) == {200}, f"reads in a full lab give {codes}")
    return "every node of a full lab answers reads"


run(main)
