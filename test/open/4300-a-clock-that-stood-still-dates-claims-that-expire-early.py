"""A machine that boots cut off, with the time of its last shutdown, dates a claim that expires while young.

Steps: under --at-least 40s, stop a node for 45 s. Start it cut off, with a clock that stood still. Publish there, and heal.
Right: the publish is refused, or the claim is still there 15 s later. With CONTROL the clock is right.
Promise: "Claims younger than --at-least always stay" (docs/expiry.md).
Cause: Collector.Floor in internal/retention/memory.go knows only the time that the node has lived to see.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wrong_clock import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        await retain(lab, "--claims", "10", "--step", "1s", "--at-least", "40s")
        await level(lab)
        c.kill()
        await asyncio.sleep(45)
        split([a, b], [c])
        start_fast(c, 0 if CONTROL else -45)
        await until(c.status, 10, "harness: the node's start")
        code, claim = await observe(c, "bug")
        if code >= 400:
            return f"the publish got {code}"
        split()
        await level(lab)
        await batch(a, [dict(kind="observe", subject=f"later {i}", verdict="seen") for i in range(20)])
        await asyncio.sleep(15)
        codes = [(await node.call(f"/v1/claims/{claim['id']}"))[0] for node in lab.nodes]
        figure = f"the publish got {code}, and after the heal the nodes answer {codes}"
        need(codes == [200] * 3, figure)
    return figure


run(main)
