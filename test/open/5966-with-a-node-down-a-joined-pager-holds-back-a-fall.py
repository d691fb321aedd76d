"""While one node is down, a joined pager holds back the fall of a finding that has expired.

Steps: an old finding A and a new one B are joined, and a joined pager reports the bug as A. One node of three is killed, and the pager is stopped.
The link is retracted, and A expires. The pager is started again on the same node. CONTROL kills no node.
Right: within 30 s it reports that A fell.
Promise: K25: started again, it reports an expired finding as fallen. K26 lets news wait only if the node lacks claims that were reported on.
Cause: the report has the group's version, whose latest claim is B's or the link's, and is after the horizon. The 404 for A has no version, so `exceeds`
(internal/tools/notify/order.go) takes the node to lack that claim. No answer covers the whole lab, so the fall waits for longestHold, 15 minutes.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from pagers import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        async with Pager(scratch, "--joined") as pager:
            await pager.start(a)
            old = await say(a, 0, kind="observe", subject="bug A", verdict="exploitable", at=stamp(7200))
            await say(a, 1, kind="observe", subject="bug B", verdict="exploitable")
            links = [await say(node, 2, kind="observe", subject="bug A", same_as="bug B") for node in (a, b)]
            await pager.tells("bug A")
            await level(lab)
            await pager.stop()
            if not CONTROL:
                c.kill()
            await say(a, 2, kind="retract", parents=links[:1])
            await noise(a, 20, at=stamp(7100))
            await noise(a, 20)
            await short_policy(lab, at_least="1h")

            async def gone():
                return await codes([a], old) == [410]

            await until(gone, 60, "harness: A's expiry")
            await asyncio.sleep(6)
            await pager.start(a)
            for node in a, b:
                await say(node, 0, kind="observe", subject="sentinel", verdict="exploitable")
            await pager.tells("sentinel")
            end = now() + 30
            while now() < end and len(pager.told("bug A")) < 2:
                await asyncio.sleep(0.2)
        figure = f"A has expired, and the pager reported {pager.told('bug A')}"
        need(pager.told("bug A") == ["rose", "fell"], figure)
    return figure


run(main)
