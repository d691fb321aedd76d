"""Upgrading a lab that was once made again and restored shuts out every ephemeral bundle from before that, for good.

Steps: with de97a1f, a lab of three has an ephemeral slot. It is lost, made again under the same authority, and restored. A fresh copy
of the slot's bundle works there. Upgrade one node at a time. A new machine then runs a fresh copy of that bundle.
Right: it publishes and reads, as it did before the upgrade.
Promise: "A new machine takes a fresh copy of a bundle that is not in use ... It publishes at once" (docs/operations.md).
Cause: View.foundsAnother (internal/identity/apart.go) judges by the bundle's own records, which end before the second founding, so it
refuses each founder and never gets the records that would change its mind. 4066's fix serves only folders that have those records.
CONTROL starts the folder that has run, in place of a fresh copy.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    before, hosts = os.environ["ECHOMEM_BEFORE"], ("--hosts", "127.0.1.1,127.0.1.2,127.0.1.3")
    with Lab(scratch, 3, *hosts, binary=before) as lost:
        await lost.up()
        founders = list(lost.nodes)
        spot = await enrol(lost, founders[0], "spot", "127.0.1.20", 7600, "--ephemeral")
        shutil.copytree(spot.dir, scratch / "bundle")
        await stored(founders[0], "in the backup")
        await step(founders[0], "backup", scratch / "backup")
        for node in founders:
            wipe(node)
        with Lab(
            scratch, 3, *hosts, "--authority", lost.root / "authority.key", "--no-found", binary=before
        ) as lab:
            await serving(*lab.nodes)
            await step(lab.nodes[0], "restore", scratch / "backup")
            await lab.up()
            spot.start()
            need(await ready(spot, 30), "harness: the bundle does not work before the upgrade")
            await stored(spot, "before the upgrade")
            spot.kill(signal.SIGTERM)
            for node in lab.nodes:
                node.kill(signal.SIGTERM)
                node.binary = build(scratch)
                await lab.up()
            if not CONTROL:
                shutil.rmtree(spot.dir)
                shutil.copytree(scratch / "bundle", spot.dir)
            spot.binary = build(scratch)
            spot.start()
            answers = await ready(spot, 60)
            code, _ = await observe(spot, "after the upgrade")
            need(
                answers and code == 201,
                f"after 60 s a publish gets {code}, and the machine warns: {str((await spot.status()).get('warnings'))[:170]}",
            )
    return "it joined"


run(main)
