"""A holder that slept while a pending claim was accepted and expired says 202 for good, if the claim's own node has been wiped.

Right: all nodes give one answer for the relay, and none has a pending claim. In CONTROL no holder sleeps.
Cause: the only record of the claim's acceptance went with that disk.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        await lab.up()
        a, *others, d = lab.nodes
        split([a, *others], [d])
        await asyncio.sleep(7)
        parent = await say(d, kind="observe", subject="the bug", verdict="exploitable")
        relay = await say(a, kind="relay", parents=[parent])
        await asyncio.sleep(1)
        holders = [n for n, code in zip(others, await codes(others, relay)) if code == 202]
        need(0 < len(holders) < 3, f"harness: {len(holders)} other nodes hold the pending relay")
        asleep = [] if CONTROL else holders
        for node in asleep:
            node.kill(signal.SIGTERM)
        awake = [n for n in lab.nodes if n not in asleep]
        split()

        async def accepted():
            return set(await codes(awake, relay)) == {200}

        await until(accepted, 60, "harness: the relay's release")
        await short_policy(lab)
        await pass_horizon(awake)
        wipe(a)
        await lab.up()
        for _ in range(2):
            await pass_horizon(lab.nodes)
        await asyncio.sleep(5)
        read, pending = await codes(lab.nodes, relay), [s["pending"] for s in await lab.statuses()]
        figure = f"the relay reads {read}, and the nodes have {pending} pending"
        need(len(set(read)) == 1 and not any(pending), figure)
    return figure


run(main)
