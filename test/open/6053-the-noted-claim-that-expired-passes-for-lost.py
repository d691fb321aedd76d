"""In mid-upgrade, a wiped node still takes an expired claim for lost, if it has stored nothing since.

Steps: upgrade one node of three from de97a1f. All its claims expire under a policy, which `retain --all` then ends. Wipe that node. It refills.
Export through it, finish the upgrade, and export through each. With CONTROL the policy stays.
Right: every export succeeds.
Promise: an export fails only if a stored claim is missing, not if it has expired (operations.md, K6).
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

        await lab.up()
        await upgrade(first)
        await noise(first, 50)
        await short_policy(lab)
        await pass_horizon(lab.nodes[::-1])
        if not CONTROL:
            await authority(lab, first, "retain", "--all")
        await asyncio.sleep(5)
        await observe(lab.nodes[1], "later")
        await level(lab)
        await step(first, "export", scratch / "before")
        wipe(first)
        await lab.up()
        await level(lab)
        await asyncio.sleep(10)
        mixed = (await cli(first, "export", scratch / "mixed"))[0]
        await upgrade(*lab.nodes[1:])
        await asyncio.sleep(10)
        exits = [(await cli(node, "export", scratch / node.name))[0] for node in lab.nodes]
        need(
            not mixed and not any(exits),
            f"nothing was lost, and its export exits with {mixed}; after the upgrade, exports exit with {exits}",
        )
    return "every export succeeds"


run(main)
