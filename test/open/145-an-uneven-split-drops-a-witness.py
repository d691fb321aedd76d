"""In a split that outlasts --at-least and the grace, the majority drops its lone witness, so the finding is never confirmed.

Right: after the heal the count is 2, as it is with CONTROL, where there is no split.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        node = lab.nodes[0]
        away = lab.nodes[2]
        await retain(lab, "--claims", "1", "--at-least", "8s", "--step", "1s")
        await asyncio.sleep(2)
        if not CONTROL:
            split(lab.nodes[:2], [away])
        first = (await observe(node, "png"))[1]
        await observe(away, "png")
        lone = (await observe(node, "a lone claim, which shows the drop"))[1]

        async def dropped():
            await observe(node, f"other {now()}")
            return (await node.call(f"/v1/claims/{lone['id']}"))[0] == 410

        end = now() + 40
        while now() < end and not await dropped():
            await asyncio.sleep(0.5)
        split()
        await level(lab)
        code, finding = await node.call(f"/v1/findings/{first['finding']}")
        figure = f"the finding gets {code}, with a count of {finding.get('count')}"
        need(finding.get("count") == 2, figure)
    return figure


run(main)
