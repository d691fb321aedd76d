"""A power cut takes the list of stored claims, so an export passes without a claim that got 201

Steps: with C down, A and B store a claim. Three seconds later A loses power, and A and B come back without data/. With CONTROL A is only killed.
Right: exports fail.
Promise: an export "fails if a node has lost its `data/`, and one of the last 4,096 claims that it had called stored is missing" (operations.md).
Cause: neither the file `stored` nor the note in the outer manifest is flushed after a 201, so both wait for the kernel.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from operator_steps import *
from power_cut import own_disk


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        with own_disk(a) as cut_power:
            await lab.up()
            await noise(a, 5)
            await level(lab)
            await asyncio.sleep(2)
            subprocess.run(["sync", "-f", a.dir], check=True)
            c.kill(signal.SIGTERM)
            code, lost = await observe(a, "lost")
            need(code == 201, f"harness: the publish gave {code}")
            await asyncio.sleep(3)
            if not CONTROL:
                cut_power()
            wipe(a)
            wipe(b)
            await lab.up()
            await asyncio.sleep(4)
            need(await codes(lab.nodes, lost["id"]) == [404] * 3, "harness: the claim is not lost")
            exits = [(await cli(node, "export", scratch / node.name))[0] for node in lab.nodes]
            need(all(exits), f"a claim that got 201 is lost, and exports exit with {exits}")
    return "every export fails"


run(main)
