"""Where other programs keep a node's core busy, a cut outlasts a minute.

Steps: a node has 600,000 old claims, in pairs. It is given one core, which it shares with 150 busy loops, and a policy. CONTROL has no loops.
Right: the horizon moves within a minute.
Cause: a marking goes over all that the node holds, and gets only the node's share of the core.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from crowding import crowded
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        for first in range(0, 300_000, 1000):
            claims = [dict(kind="observe", subject=f"bug {first + i}", verdict="v") for i in range(1000)]
            await asyncio.gather(*(batch(lab.nodes[0], claims, agent) for agent in (0, 1)))
        await asyncio.sleep(3)
        await noise(lab.nodes[0], 10)
        await short_policy(lab, "--keep-count", 3)
        with crowded(lab.nodes, 0 if CONTROL else 150):
            began = now()
            await until(lambda: passed(lab.nodes, utc(3600)), 60, "a cut")
            return f"the cut took {now() - began:.0f} s"


run(main)
