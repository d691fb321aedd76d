"""In a heal a node answers reads while it covers under 45% of the lab. protocol.md allows that, and api.md and promises.md do not.

Promise: G8 (a node that covers under 45% of the lab is catching_up, and gives 503), which is the stronger of the two.
Steps: four nodes are split evenly, and each side takes 300,000 claims. They are put on one core, and the split heals. One of them is read meanwhile.
Got: 200 at "1 of 4". The header says so truly.
Right: every 200 covers at least two nodes.
Cause: while a node pulls a backlog no watermarks pass, and it stays ready on signs of progress instead (journal/design/answering-in-a-heal.md).
CONTROL=1: each side takes 1,000 claims.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    batches = 1 if CONTROL else 300
    with make(scratch, 4) as lab:
        await lab.up()
        sides = lab.nodes[:2], lab.nodes[2:]
        split(*sides)
        await asyncio.sleep(6)

        async def load(node, agent):
            for k in range(agent, batches, 4):
                await batch(
                    node,
                    [dict(kind="observe", subject=f"{node.name} {k} {j}", verdict="v") for j in range(1000)],
                    agent,
                )

        await asyncio.gather(*(load(side[agent % 2], agent) for side in sides for agent in range(4)))
        await asyncio.sleep(6)
        for node in lab.nodes:
            subprocess.run(
                ["taskset", "-a", "-p", "-c", str(min(os.sched_getaffinity(0))), str(node.process.pid)],
                stdout=subprocess.DEVNULL,
            )
        split()
        healed = asyncio.create_task(lab.agree(2000 * batches, 200))
        while not healed.done():
            for node in lab.nodes:
                code, reply = await node.call("/v1/findings?limit=1")
                if code == 200 and reply["connected"] < 2:
                    healed.cancel()
                    raise Short(f"a read got 200 at {reply['connected']} of {reply['roster']}")
            await asyncio.sleep(0.2)
        await healed
        return "every 200 covered at least two nodes of four"


run(main)
