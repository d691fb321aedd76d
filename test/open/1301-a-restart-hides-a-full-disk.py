"""A node that refuses publishes for want of room says that its disk is not full, from a restart until its next publish.

Promise: `retain --now` is implied if every disk is full.
Steps: a lab of one is filled until it gives 507, and restarted. Its status is read, and then it gets a publish.
Got: no `disk_full`, and then 507. A policy that is set in between waits its whole grace. Right: `disk_full`.
CONTROL=1: no restart.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from disks import *


async def main(scratch):
    for mib in 12, 14, 16, 18:  # one whose write has failed stays full
        with on_small_disks(scratch, 1, mib) as lab:
            await lab.up()
            node = lab.nodes[0]
            await fill(node, 50)
            if not CONTROL:
                node.kill(signal.SIGTERM)
                node.start()
            await asyncio.sleep(4)
            full = (await node.status()).get("disk_full", False)
            code, _ = await observe(node, "s")
            need(full or code != 507, "the status says that the disk is not full, and a publish gets 507")
    return "each node that gave 507 had said that its disk was full"


run(main)
