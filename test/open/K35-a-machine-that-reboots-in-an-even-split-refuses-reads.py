"""A machine that reboots in an even split refuses reads until the heal.

Steps: split four nodes in halves. Stop one, mount its disk anew, and start it. CONTROL leaves the disk mounted.
Right: it answers reads.
Promise: "Reads go on ... on both sides of an even split" (docs/guarantees.md).
Cause: a disk that was mounted anew may be an old image, so its node needs one peer more than its side has.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from rebooting import own_disk


async def main(scratch: Path) -> str:
    with make(scratch, 4) as lab, own_disk(lab.nodes[0], scratch) as remount:
        a = lab.nodes[0]
        await lab.up()
        claim = await stored(a, "before")
        await level(lab)
        split(lab.nodes[:2], lab.nodes[2:])
        await covering(lab.nodes, 2)
        a.kill(signal.SIGTERM)
        if not CONTROL:
            remount()
        await serving(a)
        need(await first_answer([a], f"/v1/claims/{claim}", 20), "it answers no read in 20 s after its start")
    return "reads go on"


run(main)
