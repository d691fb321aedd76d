"""With no fault, a cut during a burst makes nodes that have little processor time refuse reads.

Steps: 12 nodes hold 100,000 old claims, and share one core with 20 busy loops. Claims keep coming, and a policy is set. CONTROL sets none.
Right: no read is refused.
Promise: during a cut, "Publishes and reads go on" (docs/expiry.md).
Cause: not traced. All nodes mark and drop at once, and neither gives way to the claims that wait.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from crowding import crowded
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 12) as lab:
        await lab.up()
        await noise(lab.nodes[0], 100_000)
        answers = []
        await level(lab)
        await asyncio.sleep(10)
        if not CONTROL:
            await short_policy(lab, grace="5s")
        end = now() + 60

        async def publish(node):
            while now() < end:
                claims = [dict(kind="observe", subject=os.urandom(8).hex(), verdict="v") for _ in range(10)]
                await asyncio.gather(node.call("/v1/claims/batch", {"claims": claims}), asyncio.sleep(1))

        async def read(node):
            while now() < end:
                answers.append((await node.call("/v1/findings?limit=1"))[0])
                await asyncio.sleep(0.5)

        with crowded(lab.nodes, 20):
            await asyncio.gather(*map(publish, lab.nodes), *map(read, lab.nodes))
        figure = f"{answers.count(503)} of {len(answers)} reads were refused"
        need(503 not in answers, figure)
        need(CONTROL or await passed(lab.nodes, utc(3600)), "harness: no cut came")
    return figure


run(main)
