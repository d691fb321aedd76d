"""Exports fail after a restore through an old node, if the upgraded one was down for it

Steps: upgrade one node of three from de97a1f. Back up, store one more claim, and lose every disk. Start the old nodes, restore through one, and then start the upgraded one.
Finish the upgrade, and export through each. With CONTROL all start, and the restore goes through the upgraded node.
Right: the restore is refused, or the exports succeed.
Promise: in mid-upgrade "`restore` refuses an old node, and names an upgraded one to use"; a restore ends the refusal of exports (operations.md).
Cause: newHold leaves out silent nodes before checkUpgraded, and gives no warning.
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
        new, old, other = lab.nodes

        async def upgrade(*nodes):
            for node in nodes:
                node.kill(signal.SIGTERM)
                node.binary = build(scratch)
                await lab.up()

        await lab.up()
        await upgrade(new)
        await observe_many(new, 20)
        await step(new, "backup", scratch / "backups")
        await observe(new, "after the backup")
        for node in lab.nodes:
            wipe(node)
        await serving(old, other, *[new] * CONTROL)
        await asyncio.sleep(15)
        old.binary = new.binary  # the command is this release's
        code, out = await cli(new if CONTROL else old, "restore", scratch / "backups")
        if code:
            return f"the restore is refused: {out.strip()}"
        await lab.up()
        await upgrade(old, other)
        await asyncio.sleep(6)
        exits = [(await cli(node, "export", scratch / node.name))[0] for node in lab.nodes]
        need(not any(exits), f"after a whole restore, exports exit with {exits}")
    return "every export succeeds"


run(main)
