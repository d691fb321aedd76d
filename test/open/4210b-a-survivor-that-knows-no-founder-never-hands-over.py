"""A retired survivor of a lost lab never hands over, if no new founder has an address that it knows.

Steps: back up a lab of four. One more claim gets 201. Three machines are lost, and the fourth is only switched off. Found the lab
again at new addresses, restore it, retire the fourth, and start that. CONTROL gives the founders their old addresses.
Right: the lab gets that claim.
Cause: the survivor has nobody to dial, and the new lab dials no node of an earlier founding, since a rehearsal would do so too.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with make(scratch, 4) as lost:
        *founders, fourth = lost.nodes
        await lost.up()
        await stored(founders[0], "in the backup")
        await lost.agree(1)
        await step(founders[0], "backup", scratch / "backup")
        claim = await stored(fourth, "after the backup")
        fourth.kill()
        for node in founders:
            wipe(node)
        hosts = ",".join(f"127.0.{1 if CONTROL else 2}.{i}" for i in (1, 2, 3))
        with Lab(scratch, 3, "--hosts", hosts, "--authority", lost.root / "authority.key") as lab:
            first = lab.nodes[0]
            await serving(*lab.nodes)
            await step(first, "restore", scratch / "backup")
            await step(first, "retire", fourth.name, "--authority", lab.root / "authority.key")
            await lab.up()
            await serving(fourth)
            need(await first_answer([first], f"/v1/claims/{claim}", 60), "the lab lacks the claim after 60 s")
    return "the lab got the claim"


run(main)
