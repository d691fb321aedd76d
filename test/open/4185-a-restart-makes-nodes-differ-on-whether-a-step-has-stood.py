"""A restart begins the wait for a step back anew, so one node takes slow-dated claims while the other's time has not fallen. They expire in seconds.

Steps: two hosts under --at-least 40s. One runs an hour slow. 25 s later restart the other. Publish on the slow one as soon as its 503s end,
and put its clock right. With CONTROL the other does not restart.
Right: the claim stays for --at-least.
Promise: "Claims younger than --at-least always stay" (docs/expiry.md).
Cause: Machine.Resume in internal/retention/lived.go sets keptUpAt to now, since manifest.Lived saves only how long a forward step has stood.
Each node lowers its own lived time, and the highest wins once the clock is right.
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
        await short_policy(lab, claims=5, at_least="40s")
        await asyncio.sleep(2)
        b.kill(signal.SIGTERM)
        start_fast(b, -3600)
        await lab.up()
        await asyncio.sleep(25)
        if not CONTROL:
            a.kill(signal.SIGTERM)
            await lab.up()
        for _ in range(120):
            code, claim = await observe(b, "a real crash")
            if code != 503:
                break
            await asyncio.sleep(0.5)
        need(code == 201, f"harness: the publish got {code}")
        began = now()
        await asyncio.sleep(3)
        b.kill(signal.SIGTERM)
        await lab.up()
        while now() < began + 30 and 200 in (read := await codes(lab.nodes, claim["id"])):
            await asyncio.gather(noise(a, 10), asyncio.sleep(0.5))
        figure = f"{now() - began:.0f} s after its 201, under --at-least 40s, the claim reads {read}"
        need(200 in read, figure)
    return figure


run(main)
