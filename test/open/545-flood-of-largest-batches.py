"""A flood of the largest batches takes more memory than the budget for publishes.

Promise: api.md, "Each agent's share": all agents' publishes in flight are held to 264 MiB, beyond the 8 MiB that each is assured.
Steps: one node. Five agents each send batches of 120 MiB for 25 s, again as soon as one is answered or refused.
Got: its private memory rises by about 400 MiB.
Right: it rises by at most the budget, which is 304 MiB with five agents.
Cause: internal/api/limits.go bodyCost counts a body's bytes once. Its decoded claims, their blocks and the collector's headroom are not counted.
CONTROL=1 sends batches of 1 MiB.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        node, codes = lab.nodes[0], defaultdict(int)
        idle, peak, end = node.private_mib(), 0, now() + 25
        evidence = [{"uri": f"s3://runs/{i}/" + "x" * 7500} for i in range(8)]
        data = json.dumps(
            {
                "claims": [
                    dict(kind="observe", subject=f"s{i}", verdict="v", body="x" * 65000, evidence=evidence)
                    for i in range(8 if CONTROL else 1000)
                ]
            }
        ).encode()

        async def flood(agent):
            while now() < end:
                try:
                    codes[(await raw(node, "/v1/claims/batch", data, agent, keep=False))[0]] += 1
                except DOWN:
                    codes["cut"] += 1
                await asyncio.sleep(1)

        floods = asyncio.gather(*map(flood, range(5)))
        while not floods.done():
            peak = max(peak, node.private_mib())
            await asyncio.sleep(0.02)
        await floods
        need(codes[200], f"harness: no batch was taken: {dict(codes)}")
        figure = f"private memory rose by {peak - idle:.0f} MiB, for a budget of 304; answers {dict(codes)}"
        need(peak - idle <= 304, figure)
        return figure


run(main)
