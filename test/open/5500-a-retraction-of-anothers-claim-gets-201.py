"""A retraction of another agent's claim gets 201 if that claim arrives in the middle of the call.

Steps: in a lab of three, an agent observes on one node while the third is paused for a moment. At once an agent of that
node retracts that claim, with `missing=refuse` as the commands and MCP send. CONTROL first waits until its node has the claim.
Right: 422, or 409. Never 201 `stored`, which tells the caller that the claim is retracted while it still counts.
Promise: C16, T3: a retraction of another origin's claim gets 422.
Cause: retractedFinding (internal/publish/seal.go) lets an unknown parent pass, and RefuseMissing is judged later, by the store, which has it by then.
"""

import os
import signal
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, _, c = lab.nodes
        codes = []
        for i in range(100):
            c.process.send_signal(signal.SIGSTOP)
            _, seen = await a.call(
                "/v1/claims", dict(kind="observe", subject=f"bug {i}", verdict="exploitable")
            )
            c.process.send_signal(signal.SIGCONT)
            while CONTROL and (await c.call(f"/v1/claims/{seen['id']}"))[0] != 200:
                await asyncio.sleep(0.1)
            codes.append(
                (await c.call("/v1/claims?missing=refuse", dict(kind="retract", parents=[seen["id"]])))[0]
            )
        figure = f"the retractions got { {code: codes.count(code) for code in sorted(set(codes))} }"
        need(201 not in codes, figure)
    return figure


run(main)
