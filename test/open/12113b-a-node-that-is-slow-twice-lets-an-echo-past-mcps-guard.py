"""Ann observes a crash with her log, and concludes that it is exploitable. A model reads that conclusion, and calls `observe` on the finding with only her log.
The node is slow, so the call fails and says to try again. The model does, the node is still slow, and the echo counts as a second witness.

Promise: a pause never causes a wrong answer. docs/agents.md states this limit.
Cause: internal/tools/mcp/beneath.go:searchBeneath goes by what it could read if the call before was slow too, since it cannot tell a slow node from a finding that is too large.
With CONTROL only the first call is slow.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from http_proxy import *
from mcp_agent import Agent


class Behind:
    def __init__(self, node, proxy):
        self.binary, self.env = node.binary, proxy.env


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        seen = await say(
            node,
            kind="observe",
            subject="png read_row",
            verdict="reported",
            evidence=[{"uri": "s3://crashes/4711"}],
        )
        concluded = await say(
            node, kind="derive", parents=[seen], subject="png read_row", verdict="exploitable"
        )
        finding = (await node.get(f"/v1/claims/{concluded}"))["finding"]
        async with Proxy(node) as proxy:

            def recall():
                with Agent(Behind(node, proxy), scratch, 1) as model:
                    evidence = model.call("explain", id=concluded)["witnesses"][0]["untrusted"]["evidence"]
                    for slow in (True, not CONTROL):
                        proxy.delay = lambda head: 3.5 * (slow and head.startswith("GET /v1/claims?"))
                        if not model.attempt("observe", finding=finding, evidence=evidence).get("isError"):
                            return False
                    return True

            refused = await asyncio.to_thread(recall)
        count = (await node.get(f"/v1/findings/{finding}"))["count"]
    figure = (
        f"the recalled evidence was {'refused' if refused else 'taken'}, and one run gives a count of {count}"
    )
    need(count == 1, figure)
    return figure


run(main)
