"""Floods of batches, each within its agent's share, have another agent's publishes refused.

Promise: api.md, "Each agent's share": one agent's load does not starve another's.
Steps: three nodes. Four agents together keep 60 batches of 1,000 claims that name a finding with a large body in flight for 15 s, while another publishes 20 claims a second.
Got: the other agent gets 429 for many.
Right: 201. Only the agents that flood are refused.
Cause: internal/mesh/flow/gate.go has one queue for all agents, and refuses all that wait in it.
CONTROL=1 has one batch in flight. AGENTS=1 has one agent flood, which shows it only where processors are short.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

AGENTS = int(os.environ.get("AGENTS", 4))


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        node, end = lab.nodes[0], now() + 15
        source = await say(node, kind="observe", subject="large", body="x" * 65536)
        finding = (await node.call(f"/v1/claims/{source}"))[1]["finding"]
        claims = [dict(kind="observe", finding=finding)] * 1000
        data = json.dumps({"claims": claims}).encode()

        async def flood(agent):
            while now() < end:
                try:
                    await raw(node, "/v1/claims/batch", data, agent=agent, keep=False)
                except DOWN:
                    pass
                await asyncio.sleep(0.1)

        (outcomes, _, _), *_ = await asyncio.gather(
            probe(node, 15), *(flood(i % AGENTS) for i in range(1 if CONTROL else 60))
        )
        figure = f"the other agent's publishes got {dict(outcomes)}"
        need(not outcomes.get(429), figure)
        return figure


run(main)
