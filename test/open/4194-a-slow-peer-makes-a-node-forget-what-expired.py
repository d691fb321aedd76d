"""As 3500, but by a clock: one slow host of two makes both forget what has expired. An expired id gets 404, and its relay stays pending.

Steps: two hosts under --at-least 24h drop a claim. One restarts an hour slow. Read and relay the claim on the other. Put the clock right, and
let another drop pass. With CONTROL the clock is right.
Right: 410, or 503.
Promise: "A node answers 410 if you read or cite an expired id" (docs/expiry.md).
Cause: Machine.mustRetreat leaves the cut when the earlier clock no longer allows it, but Collector.Abandoned in internal/retention/memory.go
notes a horizon only if a looser policy ended it.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from wrong_clock import start_fast


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        await lab.up()
        a, b = lab.nodes
        (old,) = await noise(a, 1, at=stamp(86400 + 600))
        await short_policy(lab, at_least="24h")
        await pass_horizon(lab.nodes, utc(86400 + 300))
        need(await codes(lab.nodes, old) == [410, 410], "harness: the claim has not expired")
        b.kill(signal.SIGTERM)
        start_fast(b, 0 if CONTROL else -3600)
        await lab.up()
        await asyncio.sleep(10)
        read, (code, relay) = (
            await codes(lab.nodes, old),
            await a.call("/v1/claims", dict(kind="relay", parents=[old])),
        )
        b.kill(signal.SIGTERM)
        await lab.up()
        await pass_horizon(lab.nodes, utc(86400))
        figure = f"an expired id reads {read}; its relay on the node with the right clock gets {code} {relay.get('status')}; with the clock put right and after another drop, {(await a.status())['pending']} is pending"
        need(404 not in read and code in (410, 503), figure)
    return figure


run(main)
