"""One machine on an old disk image ends a lost lab's wait for its restore, and the lab answers as whole.

Steps: as 3700, but with an image in place of a copy. A claim gets 201 after the image is taken. Every disk is lost. Two machines are
installed again from their bundles, and the third is put back from its image.
Right: no answer at full `connected` lacks the claim.
Promise: "Only a trusted permanent disk or the operator ends a loss", and "With no proof against [a rollback], it is not" trusted. The table in docs/guarantees.md allows it for several machines, and then only at partial `connected`.
Cause: Table.Judge lets one Unproven disk make up for blank ones (n.level+n.unproven), and every debt ends once all have met.
The history looks like two lost disks and a reboot, so a fix costs that one a `found --again`. CONTROL remounts the disk as it was.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


def sh(line):
    need(subprocess.run(line, shell=True, capture_output=True).returncode == 0, f"harness: {line}")


async def main(scratch: Path) -> str:
    image, old = scratch / "disk.img", scratch / "old.img"
    with make(scratch, 3, "--no-found") as lab:
        first, *rest = lab.nodes
        for node in rest:
            shutil.copytree(node.dir, scratch / node.name)
        sh(f"mkfs.ext4 -q -d {first.dir} {image} 512M && mount -o loop {image} {first.dir}")
        try:
            await serving(*lab.nodes)
            await step(first, "found", "--authority", lab.root / "authority.key")
            await lab.up()
            await stored(first, "before the image")
            sh(f"fsfreeze -f {first.dir} && cp --sparse=always {image} {old}; fsfreeze -u {first.dir}")
            claim = await stored(first, "after the image")
            for node in lab.nodes:
                node.kill()
            for node in rest:
                shutil.rmtree(node.dir)
                shutil.copytree(scratch / node.name, node.dir)
            sh(f"umount {first.dir} && mount -o loop {image if CONTROL else old} {first.dir}")
            await serving(*lab.nodes)
            await ready(rest[0], 35)
            await asyncio.sleep(3)
            code, connected, roster, *_ = await look(rest[0], f"/v1/claims/{claim}?fresh=true")
            need(
                code != 404 or connected < roster,
                f"404 at {connected}/{roster} for a claim that got 201, with no restore",
            )
        finally:
            first.kill()
            subprocess.run(["umount", first.dir])
    return f"a read gets {code}"


run(main)
