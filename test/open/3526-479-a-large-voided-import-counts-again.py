"""An import that was voided counts again when it is repeated, if the void covered over 10,000 claims and they have expired.

Steps: publish 10,001 claims with keys, void them, and let them expire under a total. Publish one of them again.
Right: it stays withdrawn, as it does after a void of 10,000.
Promise: "So importing a file again brings nothing back" (docs/reference/counting.md). docs/expiry.md admits this case.
Cause: voided.add in internal/retention/marking/voided.go keeps none of a void that covers more than mostVoided.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        lines = [
            dict(kind="observe", subject=f"bug {i}", verdict="exploitable", key=f"line {i}")
            for i in range(10_000 if CONTROL else 10_001)
        ]
        since = stamp(1)
        for first in range(0, len(lines), 1000):
            await batch(node, lines[first : first + 1000])
        await asyncio.sleep(0.1)
        await authority(
            lab, node, "void", "agent", node.agents[0]["name"], "--since", since, "--until", "now"
        )
        need(await counts(node, "bug 7") in ({}, {"exploitable": 0}), "harness: the void did not act")
        moment = utc()
        await asyncio.sleep(1.5)
        await noise(node, 10)
        await asyncio.sleep(3)  # so that one cut judges them all
        await short_policy(lab, "--total", "100000")
        await until(lambda: passed([node], moment), 40, "harness: the drop")
        await say(node, **lines[7])
        count = (await counts(node, "bug 7")).get("exploitable", 0)
        figure = f"after a void of {len(lines)} and their expiry, a repeated line counts {count}"
        need(count == 0, figure)
    return figure


run(main)
