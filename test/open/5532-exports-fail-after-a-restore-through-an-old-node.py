"""After a half-upgraded lab is restored through a node of de97a1f, exports fail, also once the upgrade is done

Steps: upgrade one node of three. Back up, and store one more claim there. Wipe every disk, and restore through an old node, which exits 0.
Finish the upgrade, and export through each node. With CONTROL the restore goes through the upgraded node.
Right: the exports succeed.
Promise: "run `echomem restore backups --dir DIR` against any one"; a restore ends the refusal of exports (operations.md).
Cause (read, not traced): only an upgraded node that is told of the restore gives up the lost stored claims.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from operator_steps import *


async def main(scratch: Path) -> str:
    with Lab(
        scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=os.environ["ECHOMEM_BEFORE"]
    ) as lab:
        new, old, _ = lab.nodes

        async def upgrade(node):
            node.kill(signal.SIGTERM)
            node.binary = build(scratch)
            await lab.up()

        await lab.up()
        await upgrade(new)
        await observe_many(new, 50)
        await step(new, "backup", scratch / "backups")
        await observe(new, "after the backup")
        await lose_every_disk(lab)
        await asyncio.sleep(2)
        old.binary = new.binary  # the command is this release's
        await step(new if CONTROL else old, "restore", scratch / "backups")
        await lab.up()
        for node in lab.nodes[1:]:
            await upgrade(node)
        await asyncio.sleep(10)
        codes = [(await cli(node, "export", scratch / node.name))[0] for node in lab.nodes]
        need(not any(codes), f"after a whole restore, exports exit with {codes}")
    return "every export succeeds"


run(main)
