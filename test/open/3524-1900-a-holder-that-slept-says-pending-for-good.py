"""A node that held a pending claim's second copy, and slept while that was accepted and expired, says 202 pending for good.

Steps: cut a node off, and publish a parent on it. Relay that elsewhere, and stop the node that has the second copy. Heal, so that the
relay is accepted. Let both expire. Start the stopped node, and let two more cuts pass.
Right: all nodes give one answer for the relay, and none has a pending claim.
Promise: "A node answers 410 if you read or cite an expired id" (docs/expiry.md); connected peers "hold the same claim set" (the project's aims).
Cause: no cut discards a cached copy (Collector.expired in internal/retention/copies.go runs only when its parents come), and
nobody asks the claim's own node whether it still waits.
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
        await lab.up()
        for _ in range(2):
            await pass_horizon(lab.nodes)
        await asyncio.sleep(5)
        read, pending = await codes(lab.nodes, relay), [s["pending"] for s in await lab.statuses()]
        figure = f"the relay reads {read}, and the nodes have {pending} pending"
        need(len(set(read)) == 1 and not any(pending), figure)
    return figure


run(main)
