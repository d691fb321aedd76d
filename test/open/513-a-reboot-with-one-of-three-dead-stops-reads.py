"""With one node of three dead, a reboot of a second stops all reads until an operator retires the dead one.

Steps: kill one node. Stop another, mount its disk anew, and start it. CONTROL leaves the disk mounted.
Right: the two, which are a majority, answer reads.
Cause: a disk that was mounted anew may be an old image, so its node needs one peer more, and that one is dead.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from rebooting import own_disk


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab, own_disk(lab.nodes[0], scratch) as remount:
        a, b, dead = lab.nodes
        await lab.up()
        claim = await stored(a, "before")
        await level(lab)
        dead.kill()
        a.kill(signal.SIGTERM)
        if not CONTROL:
            remount()
        await serving(a)
        await asyncio.sleep(7)  # until the coverage from before the stop has lapsed
        answer = await first_answer([a, b], f"/v1/claims/{claim}", 18)
        need(answer, "neither running node answers a read 25 s after the start")
    return "reads go on"


run(main)
