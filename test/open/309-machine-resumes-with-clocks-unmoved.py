"""A virtual machine resumes with both clocks unmoved, and answers from before its pause at full coverage.

Promise: "No answer from an old view": an answer covers what it says as of at most 5 s ago, and after a pause a node refuses reads.
Steps: three nodes. One is stopped for 12 s, in which its clocks stand still. A claim is stored on the other two as that begins.
  The node resumes before its network does, and is asked for the claim.
Got: 404 at "3 of 3", 12 s after the 201.
Right: 503.
Cause: a node sees a pause only on its clocks.
CONTROL=1: the clocks run on.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from clocks import *


async def main(scratch):
    with make(scratch, 3) as lab:
        paused, b, c = lab.nodes
        clock = Clock(scratch, paused)
        await lab.up()
        await asyncio.sleep(3)
        split([paused], [b, c])
        paused.process.send_signal(signal.SIGSTOP)
        began = now()
        if not CONTROL:
            clock.slew(-12, ppm=1_000_000)
        claim = await say(b, kind="observe", subject="s", verdict="exploitable")
        acknowledged = now()
        await asyncio.sleep(began + 12 - now())
        paused.process.send_signal(signal.SIGCONT)
        code, status = (await paused.call(f"/v1/claims/{claim}"))[0], await paused.status()
        figure = f"{now() - acknowledged:.0f} s after the acknowledgement it gives {code}, and says {status['connected']} of {status['roster']}"
        need(code in (200, 503), figure)
        return figure


run(main)
