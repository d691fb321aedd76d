"""A model calls MCP's `resolve`. The host gives up and cancels the call just as the answer is sent, and so drops that answer, as the protocol allows.
Another agent hits the bug again. The model, which got no answer, repeats its call. That makes a second resolve, which closes the regression.

Promise: while the server runs, a retry gives the same claim and adds nothing. a later sighting reopens the bug.
Cause: internal/tools/mcp/repeat.go takes a call for answered once the answer is sent, and a later cancellation does not undo that. isSpent then takes the retry for a new resolve.
With CONTROL the node's reply stalls, so the cancellation comes before the answer.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from types import SimpleNamespace
from http_proxy import *
from mcp_agent import Agent


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        finding = (await observe(node, "png crash", 1))[1]["finding"]
        call = {"name": "resolve", "arguments": {"finding": finding, "body": "fixed in 9f2c1e"}}
        async with Proxy(node) as line:
            with await asyncio.to_thread(
                Agent, SimpleNamespace(binary=node.binary, env=line.env), scratch
            ) as model:

                def answer(number):
                    while (reply := json.loads(model.process.stdout.readline())).get("id") != number:
                        pass
                    return reply["result"]

                line.delay = lambda head: 30 * (CONTROL and "POST /v1/claims" in head)
                model._send(id=100, method="tools/call", params=call)
                await (
                    asyncio.sleep(3) if CONTROL else asyncio.to_thread(answer, 100)
                )  # which the host drops
                model._send(method="notifications/cancelled", params={"requestId": 100, "reason": "time-out"})
                await asyncio.sleep(1)
                line.delay = lambda head: 0
                need(
                    (await node.get(f"/v1/findings/{finding}"))["open_count"] == 0,
                    "harness: the first call was not stored",
                )
                await observe(node, "png crash", 2)
                model._send(id=101, method="tools/call", params=call)
                need(not (await asyncio.to_thread(answer, 101)).get("isError"), "harness: the retry failed")
        left = await node.get(f"/v1/findings/{finding}")
    figure = f"one call and its retry made {left['resolves']} resolves, and the regression's open count is {left['open_count']}"
    need((left["resolves"], left["open_count"]) == (1, 1), figure)
    return figure


run(main)
