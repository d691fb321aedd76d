"""A pending claim whose node is down as the horizon passes loses its second copy, so one lost disk takes it.

Promise 1: a 202 `pending` with `copies` 2 survives the loss of one disk. docs/expiry.md: a pending claim stays however old.
Steps: a claim is pending on two nodes. Its own node loses its disk. The horizon passes the claim while that node is down, and the node then returns.
Got: no node holds the claim. Right: one still does.
Cause: a mere copy goes with the horizon, and only the claim's own node makes a lasting one (journal/862).
CONTROL=1: the node loses its disk ten seconds after the horizon has passed.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        await lab.up()
        old = (datetime.now(timezone.utc) - timedelta(hours=2)).isoformat()
        filler = await say(a, kind="observe", subject="old", verdict="bad", at=old)
        await observe(a, "new")
        absent = f"{int(filler[:16], 16) - 1:016x}-{'a1' * 32}"
        code, claim = await c.call(
            "/v1/claims", dict(kind="derive", subject="s", verdict="bad", parents=[absent], at=old)
        )
        need((code, claim.get("copies")) == (202, 2), "harness: pending with two copies")
        if not CONTROL:
            wipe(c)
        await retain(lab, "--claims", 1, "--at-least", "1h", "--step", "60s")

        async def gone():
            return all([(await n.call(f"/v1/claims/{filler}"))[0] == 410 for n in (a, b)])

        await until(gone, 60, "harness: the horizon passes")
        await asyncio.sleep(10)
        if CONTROL:
            wipe(c)
        await lab.up()
        await asyncio.sleep(5)
        codes = [(await n.call(f"/v1/claims/{claim['id']}"))[0] for n in lab.nodes]
        figure = f"after one lost disk, the nodes answer {codes} for the pending claim"
        need(202 in codes, figure)
    return figure


run(main)
