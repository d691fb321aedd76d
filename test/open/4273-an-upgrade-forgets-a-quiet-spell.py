"""As 4192, in a quiet lab: an upgrade forgets the time since the last claim, so claims that are already due stay, in silence.

Steps: three nodes of ECHOMEM_BEFORE take 220 claims, and run on for longer than --at-least with none. Sign a policy, and upgrade all within its
  grace. With CONTROL they only restart.
Right: 200 claims go after the grace.
Promise: "A small or quiet lab does this every --step"; "A claim's age is time that the lab has run through" (docs/expiry.md).
Cause (by reading): Collector.Lived in internal/retention/memory.go starts the lived time at the last arrival. So the delay is up to --at-least, once.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    old, new = os.environ["ECHOMEM_BEFORE"], build(scratch)
    with Lab(scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=old) as lab:
        await lab.up()
        a = lab.nodes[0]
        await noise(a, 200)
        await asyncio.sleep(2)
        await noise(a, 20)
        await asyncio.sleep(42)
        await short_policy(lab, claims=20, at_least="40s", grace="5s")
        for node in lab.nodes:
            node.kill(signal.SIGTERM)
            node.binary = old if CONTROL else new
        await lab.up()
        await asyncio.sleep(25)
        status = await a.status()
        figure = f"25 s after the upgrade {status['claims']} claims, all over 65 s old, stay under --claims 20 --at-least 40s --grace 5s; warnings: {status['warnings']}"
        need(status["expired"], figure)
    return figure


run(main)
