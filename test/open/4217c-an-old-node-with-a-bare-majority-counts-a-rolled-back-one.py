"""A node of de97a1f counts a rolled-back one in `connected`, if it needs that one for its majority.

Steps: four nodes of five are upgraded. Two give a 201 while cut off, and die. One of them returns on an earlier image, and then a third
dies. With CONTROL that one runs on.
Right: no answer counts the rolled-back node while it lacks the claim.
Cause: that release can leave a node out of `connected` only by leaving it out of its majority too, so AgesFor stops hiding it.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from rebooting import own_disk, system


async def main(scratch: Path) -> str:
    hosts = ",".join(f"127.0.1.{i}" for i in range(1, 6))
    with (
        Lab(scratch, 5, "--hosts", hosts, binary=os.environ["ECHOMEM_BEFORE"]) as lab,
        own_disk(lab.nodes[0], scratch),
    ):
        publisher, keeper, *rest = lab.nodes
        for node in lab.nodes[:-1]:
            node.binary = build(scratch)
        await lab.up()
        await covering(lab.nodes, 5)
        system("fsfreeze", "-f", publisher.dir)
        system("cp", "--sparse=always", scratch / f"{publisher.name}.img", scratch / "old.img")
        system("fsfreeze", "-u", publisher.dir)
        split([publisher, keeper], rest)
        claim, acknowledged = await stored(publisher, "after the image"), time.time()
        keeper.kill(), publisher.kill()
        system("umount", publisher.dir)
        system("mount", "-o", "loop", scratch / "old.img", publisher.dir)
        await covering(rest, 3)
        split()
        await serving(publisher)
        need(await ready(publisher, 30), "harness: the rolled-back node is not ready")
        if not CONTROL:
            rest[0].kill()
        await asyncio.sleep(7)  # until its coverage has lapsed
        for _ in range(50):
            code, connected, roster, synced, _ = await look(rest[-1], f"/v1/claims/{claim}")
            wrong = code == 404 and connected >= 3 + CONTROL and synced > acknowledged
            need(not wrong, f"404 at {connected}/{roster}, which counts the node that gave the 201")
            await asyncio.sleep(0.2)
    return "no answer counted it without its claim"


run(main)
