"""A wiped node that is refilling answers 202 pending for a claim whose parent the lab has expired. It then waits for ever.

Steps: a lab has dropped old claims. One node is wiped and started, and an agent relays the expired claims there, one after another, until it is ready.
Right: 410, or 503 while it cannot tell. None stays pending.
It relays while it is cut off, and has heard no peer. CONTROL=1 relays once it holds a claim, and so has heard one."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        await lab.up()
        then = (datetime.now(timezone.utc) - timedelta(hours=48)).isoformat()
        old = await batch(
            a, [dict(kind="observe", subject=f"old {i}", verdict="v", at=then) for i in range(1000)]
        )
        for k in range(100):
            await batch(
                a, [dict(kind="observe", subject=f"young {k} {i}", verdict="v") for i in range(1000)], k % 5
            )
        await retain(lab, "--claims", 10, grace="1s")

        async def dropped():
            return all([(await n.call(f"/v1/claims/{old[0]}"))[0] == 410 for n in lab.nodes])

        await until(dropped, 60, "harness: the drop")
        wipe(c)
        cut, codes = not CONTROL, defaultdict(int)
        if cut:
            split([a, b], [c])
        c.start()
        while not (s := await c.status()) or not cut and not s.get("claims"):
            await asyncio.sleep(0.005)
        while old and not codes.get(410):
            codes[(await c.call("/v1/claims", dict(kind="relay", parents=[old.pop()])))[0]] += 1
            split()
        await ready(c, 60), await asyncio.sleep(5)
        pending = (await c.status())["pending"]
        need(pending == 0, f"{pending} relays are pending for good; the replies were {dict(codes)}")
    return f"none waits; the replies were {dict(codes)}"


run(main)
