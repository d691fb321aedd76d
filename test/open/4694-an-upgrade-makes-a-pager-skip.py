"""Under a policy, the upgrade from de97a1f makes a stopped pager skip a rise and a fall whose claims are all held.

Steps: on de97a1f, stop a pager after some lone claims, and let those expire. Upgrade, and confirm and resolve a bug. CONTROL runs this build from the start.
Right: started again, it reports the rise and the fall.
Promise: "It outlasts restarts of the node, and misses nothing." (watch --help)
Cause: the fix of 3655 raised tally.Version to 18, so every node rebuilds its index at this upgrade. That loses what only the index knows of dropped claims.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from pagers import *


async def main(scratch: Path) -> str:
    with Lab(scratch, 1, binary=None if CONTROL else os.environ["ECHOMEM_BEFORE"]) as lab:
        await lab.up()
        a = lab.nodes[0]
        await short_policy(lab, at_least="3s")
        async with Pager(scratch, "--open") as pager:
            await pager.start(a)
            await observe(a, "first", 0), await observe(a, "first", 1)
            await pager.tells("first")
            await noise(a, 20)
            await asyncio.sleep(17)
            await pager.stop()
            await noise(a, 20)
            await pass_horizon([a])
            await asyncio.sleep(3)
            a.kill(signal.SIGTERM)
            if not CONTROL:
                a.binary = build(scratch)
            await lab.up()
            for agent in 0, 1:
                seen = await say(a, agent, kind="observe", subject="bug", verdict="exploitable")
            await say(a, 2, kind="resolve", parents=[seen])
            await pager.start(a)
            await asyncio.sleep(2)
            await observe(a, "sentinel", 0), await observe(a, "sentinel", 1)
            await pager.tells("sentinel")
            await asyncio.sleep(2)
        held = (await a.get("/v1/findings?subject=bug"))["findings"][0]["claims"]
        figure = f"the node holds {held} of the bug's 3 claims; the pager reported {pager.told('bug')}"
        need(pager.told("bug") == ["rose", "fell"], figure)
    return figure


run(main)
