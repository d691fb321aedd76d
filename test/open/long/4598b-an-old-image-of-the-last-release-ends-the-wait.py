"""In a mixed lab that has lost its other disks, a machine of de97a1f on an old image ends the wait for a restore.

Steps: two upgraded machines of three are installed again. The third runs de97a1f, and returns on an old image. CONTROL upgrades it too.
Right: no answer at full connected lacks the claim.
Cause: that release admits its own unproven disk beside blank ones, and the upgraded nodes then trust it.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from coverage_probe import *
from expiring import *


def sh(line):
    need(subprocess.run(line, shell=True, capture_output=True).returncode == 0, f"harness: {line}")


async def main(scratch: Path) -> str:
    image, old = scratch / "disk.img", scratch / "old.img"
    with Lab(
        scratch,
        3,
        "--hosts",
        "127.0.1.1,127.0.1.2,127.0.1.3",
        "--no-found",
        binary=os.environ["ECHOMEM_BEFORE"],
    ) as lab:
        first, *rest = lab.nodes
        for node in lab.nodes if CONTROL else rest:
            node.binary = build(scratch)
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
            sh(f"umount {first.dir} && mount -o loop {old} {first.dir}")
            await serving(*lab.nodes)
            await ready(rest[0], 35)
            await asyncio.sleep(5)
            code, connected, roster, *_ = await look(rest[0], f"/v1/claims/{claim}?fresh=true")
            figure = f"{code} at {connected}/{roster} for a claim that got 201, with no restore"
            need(code != 404 or connected < roster, figure)
        finally:
            first.kill()
            subprocess.run(["umount", first.dir])
    return figure


run(main)
