"""A joined pager that is away while a group parts misses the fall of the finding that it had paged, and then its new rise.

Steps: B gets two witnesses, and is paged. It is linked with the older A. One of B's witnesses retracts, and the group still has 2.
The pager stops. The link is retracted, so B falls to 1. Later another agent sees it, so it is confirmed anew. The pager starts again on the
same node. CONTROL keeps it running, with two seconds between the steps.
Right: it reports B as fallen, and pages it again, as a pager that runs does.
Promise: `watch` "misses nothing", and reports "each bug that reaches the threshold or falls below it" (docs/triage.md).
Cause: the node's watch names only A when the group parts, so the pager merely disputes B, to ask after it at its next upkeep.
B's next rise comes first. nextNews (internal/tools/notify/news.go) takes that for no news, and take ends the dispute.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from pagers import *


async def main(scratch):
    with make(scratch, 2) as lab:
        await lab.up()
        node = lab.nodes[0]

        async def see(subject, agent):
            return await say(node, agent, kind="observe", subject=subject, verdict="reported")

        async with Pager(scratch, "--verdict", "reported", "--joined", "--open", "--min-count", "2") as pager:
            await pager.start(node)
            await asyncio.sleep(1)
            await see("A", 0)
            _, second = await see("B", 1), await see("B", 2)
            await pager.tells("B")
            links = [await say(n, 4, kind="observe", subject="A", same_as="B") for n in lab.nodes]
            await level(lab)
            await say(node, 2, kind="retract", parents=[second])
            await asyncio.sleep(3)
            need(
                pager.told("B") == ["rose"] and not pager.told("A"),
                "harness: B does not stand in for its group",
            )
            if not CONTROL:
                await pager.stop()
            await say(node, 4, kind="retract", parents=[links[0]])
            await asyncio.sleep(2)
            await see("B", 3)
            if not CONTROL:
                await pager.start(node)
            for agent in 0, 1:
                await see("last", agent)
            await pager.tells("last")
            await asyncio.sleep(8)
            figure = f"the reports on B are {pager.told('B')}"
            need(
                pager.told("B")[1:] and pager.told("B")[-1] == "rose",
                figure + ", though it fell and was confirmed anew",
            )
            return figure


run(main)
