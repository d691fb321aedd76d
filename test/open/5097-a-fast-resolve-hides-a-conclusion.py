"""A resolve from a fast clock still hides a conclusion from a new crash.

Steps: a bug's `exploitable` finding is resolved by a fast clock. Once its node has that, an agent observes a new crash as `reported`, and
derives `exploitable` from it.
Right: open_count 1, as with right clocks (CONTROL).
Promise: "A resolve that is dated ahead hides nothing that is seen or built once it has reached the observer's node"
(docs/troubleshooting.md).
Cause: publish/heard.go and ahead.go look only at resolves of the observation's own group, and a conclusion is as late as its root.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from wrong_clock import start_fast

BUG = dict(kind="observe", subject="libpng png_read_row", verdict="exploitable")


async def publish(node, agent=0, **request):
    code, reply = await node.call("/v1/claims", request, agent)
    need(code in (201, 202), f"harness: a publish gave {code}: {reply}")
    return reply


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        a, fast = lab.nodes
        start_fast(fast, 0 if CONTROL else 300)
        await lab.up()
        first = await publish(fast, **BUG)
        await publish(fast, kind="resolve", parents=[first["id"]])
        await level(lab)
        await asyncio.sleep(2)
        crash = await publish(a, **BUG | {"verdict": "reported"}, run="job-17")
        await publish(a, **BUG | {"kind": "derive"}, parents=[crash["id"]])
        finding = await a.get(f"/v1/findings/{first['finding']}")
        figure = f"count {finding['count']}, open_count {finding['open_count']}"
        need(finding["open_count"] == 1, figure)
    return figure


run(main)
