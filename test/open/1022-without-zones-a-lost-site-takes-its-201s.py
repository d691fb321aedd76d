"""Without zones, a site that is cut off gives 201 with both copies inside it, and the claim goes with the site.

Right: the publish gets 202, or the others have the claim, as with CONTROL, where there is no split.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        await lab.up()
        node = lab.nodes[0]
        lost, rest = lab.nodes[:2], lab.nodes[2:]
        if not CONTROL:
            split(lost, rest)
        code, request, end = 0, {"default_at": datetime.now(timezone.utc).isoformat()}, now() + 20
        while code != 201 and now() < end:
            code, claim = await observe(node, "png", **request)
        if code != 201:
            return f"the publish gets {code}"
        if CONTROL:
            await level(lab)
        for each in lost:
            wipe(each)
        await ready(rest[0], 30)
        code, _ = await rest[0].call(f"/v1/claims/{claim['id']}?stale=true")
        figure = f"the other site answers {code} for a claim that got 201"
        need(code == 200, figure)
    return figure


run(main)
