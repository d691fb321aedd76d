"""After the recipe for a lost lab, a surviving machine that is retired never hands over the 201s that it alone holds.

Steps: back up a lab of four. One more claim gets 201. The three founders' machines are lost, and the fourth is only switched off.
Follow "Back up and restore": `cluster init --authority`, `restore`, and `retire` the fourth. Then start it again, with its disk.
Right: the lab gets that claim, as at de97a1f.
Promise: "Keep their disks if you can: started again, a retired node takes no publishes, but hands over what it alone holds"
(docs/operations.md). A 201 is lost only with both of its disks.
Cause: TLS.Peer refuses any key of another founding (View.apart), even one that this lab's operator has restored and then retired,
which is what ErrOtherFounding tells him to do. CONTROL rekeys the machine instead.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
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
        with make(scratch, 3, "--authority", lost.root / "authority.key", "--no-found") as lab:
            first = lab.nodes[0]
            await serving(*lab.nodes)
            await step(first, "restore", scratch / "backup")
            if CONTROL:
                await rekey(lost, fourth, first, scratch)
            else:
                await step(first, "retire", fourth.name, "--authority", lab.root / "authority.key")
            await lab.up()
            await serving(fourth)
            if await first_answer([first], f"/v1/claims/{claim}", 60):
                return "the lab got the claim"
            code, connected, roster, *_ = await look(first, f"/v1/claims/{claim}")
            drained, said = await cli(fourth, "drain", "--timeout", "5s")
            raise Short(
                f"after 60 s the claim gets {code} at {connected}/{roster}, with warnings {(await first.status())['warnings']}; a drain exits {drained}: {said.strip()[-90:]!r}"
            )


run(main)
