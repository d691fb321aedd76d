"""While one node still runs de97a1f, upgraded nodes count a rolled-back node in `connected` without its retraction.

Steps: those of 4030, in a lab of five of which four have been upgraded. Only those four are asked.
Right: none of their answers counts that node while it lacks the retraction.
Promise: "Old and new nodes work together" (docs/operations.md).
Cause: AgesFor hides from an earlier release the nodes that owe, but not those that mayOwe. That release passes the watermark on as
trusted with no Unproven bit, and Table.Merge then clears entry.mayOwe. CONTROL upgrades all five.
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
    with Lab(
        scratch,
        5,
        "--hosts",
        ",".join(f"127.0.1.{i}" for i in range(1, 6)),
        binary=os.environ["ECHOMEM_BEFORE"],
    ) as lab:
        publisher, keeper, *rest = lab.nodes
        upgraded = lab.nodes if CONTROL else lab.nodes[:-1]
        for node in upgraded:
            node.binary = build(scratch)
        sh(f"mkfs.ext4 -q -d {publisher.dir} {image} 512M && mount -o loop {image} {publisher.dir}")
        try:
            await lab.up()
            mine = await stored(publisher, "the finding")
            await stored(rest[0], "the finding")
            await lab.agree(2)
            await covering(lab.nodes, 5)
            await asyncio.sleep(2)
            sh(
                f"fsfreeze -f {publisher.dir} && cp --sparse=always {image} {old}; fsfreeze -u {publisher.dir}"
            )
            split([publisher, keeper], rest)
            request = {
                "kind": "retract",
                "parents": [mine],
                "default_at": datetime.now(timezone.utc).isoformat(),
            }

            async def retracted():
                return (await publisher.call("/v1/claims", request))[0] == 201

            await until(retracted, 30, "harness: a 201 for the retraction")
            acknowledged = time.time()
            keeper.kill(), publisher.kill()
            sh(f"umount {publisher.dir} && mount -o loop {old} {publisher.dir}")
            await covering(rest, 3)
            split()
            publisher.start()
            await ready(publisher, 30)
            end = now() + 25
            while now() < end:
                for node in upgraded:
                    code, connected, roster, synced, reply = await look(
                        node, "/v1/findings?subject=the%20finding"
                    )
                    if code == 200 and connected >= 4 and synced > acknowledged:
                        count = reply["findings"][0]["count"]
                        need(
                            count == 1,
                            f"{node.name} gives count {count} at {connected}/{roster}, which counts the node that gave the retraction a 201",
                        )
                await asyncio.sleep(0.2)
        finally:
            publisher.kill()
            subprocess.run(["umount", publisher.dir])
    return "no answer counted it without its retraction"


run(main)
