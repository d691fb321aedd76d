"""After a restore in mid-upgrade, a wipe still makes every export fail, if the node has stored nothing since.

Steps: upgrade one node of three from de97a1f. Back up, store one more claim, lose every disk, and restore through the upgraded node. Publish through another.
Then wipe the upgraded node alone. It refills. Finish the upgrade, and export through each node. With CONTROL the upgrade is finished before the wipe.
Right: every export succeeds.
Promise: a node with an empty disk catches up by itself, and a restore ends the refusal of exports (operations.md).
Cause: the claim is erased from the file `stored`, but not from the manifest's note beside data/, which Mesh.openStored also returns.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from operator_steps import *


async def main(scratch: Path) -> str:
    with Lab(
        scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=os.environ["ECHOMEM_BEFORE"]
    ) as lab:
        first = lab.nodes[0]

        async def upgrade(*nodes):
            for node in nodes:
                node.kill(signal.SIGTERM)
                node.binary = build(scratch)
                await lab.up()
            await asyncio.sleep(4)

        await lab.up()
        await upgrade(first)
        await observe_many(first, 20)
        await step(first, "backup", scratch / "backups")
        await observe(first, "after the backup")
        await lose_every_disk(lab)
        await asyncio.sleep(2)
        await step(first, "restore", scratch / "backups")
        await lab.up()
        await observe(lab.nodes[1], "after the restore")
        await lab.agree(21)
        await step(first, "export", scratch / "before")
        if CONTROL:
            await upgrade(*lab.nodes[1:])
        wipe(first)
        await lab.up()
        await lab.agree(21)
        await upgrade(*lab.nodes[1:])
        await asyncio.sleep(10)
        exits = [(await cli(node, "export", scratch / node.name))[0] for node in lab.nodes]
        need(not any(exits), f"the wipe lost nothing, and exports exit with {exits}")
    return "every export succeeds"


run(main)
