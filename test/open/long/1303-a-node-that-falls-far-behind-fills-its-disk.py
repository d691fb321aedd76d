"""A node that falls further behind than its headroom fills its disk as it catches up, and refuses reads.

Steps: split two nodes with equal disks, publish on each until it gives 507, and heal. CONTROL has no split.
Right: both answer reads.
Cause: the room that publishes leave for peers' claims is a share of the store, and at most 64 MiB, however much the node lacks.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from coverage_probe import *
from expiring import small_disk


async def publish_until_full(node, agent):
    async def full():
        claims = [
            dict(
                kind="observe",
                subject=f"s {random.random()}",
                verdict="v",
                body=base64.b64encode(os.urandom(48000)).decode(),
            )
            for _ in range(100)
        ]
        return (await node.call("/v1/claims/batch", {"claims": claims}, agent))[0] == 507

    await until(full, 180, "harness: a full disk")


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab, small_disk(lab.nodes[0]), small_disk(lab.nodes[1]):
        await lab.up()
        if not CONTROL:
            split(lab.nodes[:1], lab.nodes[1:])
            await covering(lab.nodes, 1)
        await asyncio.gather(*(publish_until_full(node, agent) for node in lab.nodes for agent in range(5)))
        split()
        await asyncio.sleep(20)
        for node in lab.nodes:
            answer = await first_answer([node], "/v1/findings?limit=1", 8)
            need(answer, f"{node.name} refuses reads: {(await node.status()).get('reason')}")
    return "both answer reads"


run(main)
