"""With one node of two dead, new machines take no claims and are no second copy, so a lab with three running hosts gives no 201.

Steps: one node of two is down. Enrol and start two machines. Publish on all three that run.
Right: 201, as at de97a1f.
Promise: "A new node takes no claims until the lab knows of it" (docs/guarantees.md), and every running node does.
Cause: Table.farthest wants the dead node as the second lister, and Placement.anyJoined counts it as able to confirm. Only retiring it helps.
A drain, on the other hand, does rest on the two newcomers. CONTROL retires the dead node.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        survivor, dead = lab.nodes
        await lab.up()
        dead.kill()
        new = [await enrol(lab, survivor, f"new{i}", f"127.0.1.{9 + i}", 7500 + 10 * i) for i in range(2)]
        if CONTROL:
            await step(survivor, "retire", dead.name, "--authority", lab.root / "authority.key")
        await serving(*new)
        await asyncio.sleep(30)
        codes = [(await observe(node, "a claim"))[0] for node in (survivor, *new)]
        need(codes == [201] * 3, f"after 30 s the survivor and the two new machines give {codes}")
    return "all give 201"


run(main)
