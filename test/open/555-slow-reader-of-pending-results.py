"""One agent that slowly reads the results of a large batch of pending claims keeps the node's budget for publishes.

Steps: agent 0 posts 124 MiB of derivations whose parent is missing, and reads the reply at 100 KB/s. Agent 1 offers a batch of 31 MiB each second, for 20 s.
Got: every one gets 429. Right: it is taken.
Cause: the outcome of a pending claim keeps its text until its result is written.
CONTROL=1 reads the reply at once.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def big(n, tag, **kind):
    text = dict(body="x" * 65536, evidence=[{"uri": f"s3://runs/{i}/" + "x" * 8000} for i in range(8)])
    return json.dumps(
        {"claims": [dict(**kind, subject=f"{tag} {i}", verdict="v", **text) for i in range(n)]}
    ).encode()


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        cap(node, 3)
        first, second = (
            big(1000, "a", kind="derive", parents=["0" * 15 + "1-" + "a" * 64]),
            big(250, "b", kind="observe"),
        )
        reader, writer = await node._dial()
        writer.write(
            f"POST /v1/claims/batch HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer {node.agents[0]['token']}\r\nContent-Length: {len(first)}\r\n\r\n".encode()
            + first
        )
        need(b" 200 " in await reader.readline(), "harness: the first batch was refused")

        async def read():
            while await reader.read(1 << 20 if CONTROL else 10_000):
                await asyncio.sleep(0 if CONTROL else 0.1)

        task, began, codes = asyncio.create_task(read()), now(), []
        while now() < began + 20 and 200 not in codes:
            await asyncio.sleep(1)
            codes.append((await raw(node, "/v1/claims/batch", second, agent=1, keep=False))[0])
        figure = f"another agent's batch of {len(second) >> 20} MiB got {codes.count(429)} times 429 in {now() - began:.0f} s, and last {codes[-1]}"
        task.cancel()
        need(200 in codes, figure)
        return figure


run(main)
