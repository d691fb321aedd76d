"""Two callers that send a byte every 20 s keep the node's whole budget for publishes, so no other agent's large batch is taken.

Promise: api.md, "Each agent's share": one agent's load does not starve another's.
Steps: one node. Two agents each announce a batch of 128 MiB, and send a byte of it every 20 s. After 70 s a third sends a batch of 12 MB.
Got: 429, for as long as the bytes go on.
Right: 200. The slow callers are dropped, or pay only for what they have sent.
Cause: internal/api/limits.go openBody pays for the declared length at once, and each byte renews the deadline.
CONTROL=1: they send nothing, and so are dropped after 30 s.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        node, slow = lab.nodes[0], []
        for agent in (1, 2):
            slow.append((await node._dial())[1])
            slow[-1].write(
                f"POST /v1/claims/batch HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {node.agents[agent]['token']}\r\n"
                f'Content-Length: {128 << 20}\r\n\r\n{{"claims":['.encode()
            )
        for _ in range(0 if CONTROL else 3):
            await asyncio.sleep(20)
            for writer in slow:
                writer.write(b" ")
        await asyncio.sleep(70 if CONTROL else 10)
        claims = [dict(kind="observe", subject=f"s{i}", verdict="v", body="x" * 60000) for i in range(200)]
        try:
            code = (await raw(node, "/v1/claims/batch", json.dumps({"claims": claims}).encode(), 3))[0]
        except DOWN:
            code = "its connection closed on it"
        figure = f"70 s after two callers began to trickle, a third agent's batch of 12 MB got {code}"
        need(code == 200, figure)
        return figure


run(main)
