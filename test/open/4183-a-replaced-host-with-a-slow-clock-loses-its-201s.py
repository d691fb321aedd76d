"""Of two hosts, a replaced one with a slow clock gives 201s that expire in a second, though it is connected and its peer tells it the time.

Steps: two hosts under --at-least 24h. One comes back with an empty disk and a clock two days slow. Publish there once it is ready, and put
its clock right. With CONTROL it keeps its disk, and answers 503.
Right: a 503, or the claim stays for a day.
Promise: "Claims younger than --at-least always stay" (docs/expiry.md), which excepts a new disk only "if it also starts cut off".
Cause: Machine.HearLived and lived.raise in internal/retention/lived.go cap a peer's lived time at this node's own slow Clock, so its Floor
never rises. The peer's lived time has not fallen, so it drops as soon as the clock is right.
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
        await short_policy(lab, claims=5, at_least="24h")
        await asyncio.sleep(3)
        b.kill(signal.SIGTERM)
        if not CONTROL:
            wipe(b)
        start_fast(b, -2 * 86400)
        await all_ready([a, b])
        await asyncio.sleep(5)
        code, claim = await observe(b, "a real crash")
        if code == 503:
            return f"the slow node refuses the publish: {claim['detail']}"
        need(code == 201, f"harness: the publish got {code}")
        began = now()
        b.kill(signal.SIGTERM)
        b.start()
        await all_ready([a, b])
        while now() < began + 40 and 200 in (read := await codes([a, b], claim["id"])):
            await asyncio.gather(noise(a, 10), asyncio.sleep(0.5))
        figure = f"{now() - began:.0f} s after its 201, under --at-least 24h, the claim reads {read}"
        need(200 in read, figure)
    return figure


run(main)
