"""A rekey makes a node that was put back from an image count in `connected`, though the answer lacks a retraction that it gave a 201.

Steps: those of 4030. Once the node is back, and rightly left out of `connected`, it is rekeyed as the manual says.
Right: no answer counts that node while it lacks the retraction.
Promise: "a new key takes nothing from the disk, and makes up for nothing" (internal/manifest/judge.go).
Cause: Judge sets Whole unless the old key's record Owes or is Unproven. It does not look at MayOwe, which the new key's record
then lacks. CONTROL leaves the rekey out.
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
    with make(scratch, 5) as lab:
        publisher, keeper, *rest = lab.nodes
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
            if not CONTROL:
                await rekey(lab, publisher, rest[0], scratch)
                await ready(publisher, 30)
            end = now() + 8
            while now() < end:
                for node in (*rest, publisher):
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
