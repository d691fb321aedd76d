"""Beside empty disks that still run de97a1f, an upgraded node on an old copy of its folder answers as the whole lab.

Steps: those of 3700, in a lab of three of which only the copied node has been upgraded. Only that node is asked.
Right: it answers no read until a restore.
Promise: "Old and new nodes work together"; "A lab that has lost every disk answers no reads until a restore has finished".
Cause: Table.Judge holds an Old disk back only if n.blank > 0, and de97a1f sends no Heartbeat.Blank, though it does send Lacking.
CONTROL upgrades all three.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with Lab(
        scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=os.environ["ECHOMEM_BEFORE"]
    ) as lab:
        first = lab.nodes[0]
        for node in lab.nodes if CONTROL else [first]:
            node.binary = build(scratch)
        await lab.up()
        await stored(first, "before the copy")
        first.kill(signal.SIGTERM)
        shutil.copytree(first.dir, scratch / "copy")
        await lab.up()
        claim = await stored(first, "after the copy")
        for node in lab.nodes:
            wipe(node)
        shutil.rmtree(first.dir)
        shutil.copytree(scratch / "copy", first.dir)
        await serving(*lab.nodes)
        await ready(first, 15)
        await asyncio.sleep(3)
        code, connected, roster, *_ = await look(first, f"/v1/claims/{claim}?fresh=true")
        need(code != 404, f"404 at {connected}/{roster} for a claim that got 201, with no restore")
    return f"a read gets {code}"


run(main)
