"""As 4219, in a mixed lab: one blank node of de97a1f lets a machine on an old image end the wait for a restore, on the upgraded nodes too.

Steps: those of 4219, but one of the two blank machines runs de97a1f. Only an upgraded node is asked. CONTROL upgrades all three.
Right: no answer at full connected lacks the claim.
Promise: "Old and new nodes work together"; "A lab that has lost every disk answers no reads until a restore has finished".
Cause (read, not traced): the de97a1f node admits itself beside an unproven disk, and the upgraded ones then count it as level.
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
        for node in lab.nodes[: 3 if CONTROL else 2]:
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
