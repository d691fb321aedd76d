"""A joined pager that is moved pages a bug again though it never fell, if a long-resolved finding was linked to it and one more agent saw it.

Steps: "other" is seen a month ago and resolved then. `watch --open --joined --state` pages "bug". Stop it. Agents link the two, and a third
agent sees "bug". Its joined open count goes 2, 2, 3. Start the pager on another node. CONTROL leaves out the third sighting.
Right: one page, as before the fix of 4242.
Promise: "Started again, on any node, it reports only what rose or fell meanwhile" (watch --help).
Cause: cameWithMember (tools/notify/joined.go) now gives up at any new sighting. The resolve is older than every sighting that was
reported (Version.Earliest), so it cannot have closed the bug.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from pagers import Pager


async def main(scratch):
    with make(scratch, 2) as lab:
        await lab.up()
        a, b = lab.nodes
        split([a], [b])  # so that the nodes accept claims in different orders
        await asyncio.gather(observe(a, "a"), observe(b, "b"))
        split()
        other = await say(a, 2, kind="observe", subject="other", verdict="exploitable", at=stamp(30 * 86400))
        await say(a, 2, kind="resolve", parents=[other], at=stamp(29 * 86400))
        await level(lab)
        async with Pager(scratch, "--open", "--joined") as pager:
            await pager.start(a)
            for agent in 0, 1:
                await observe(a, "bug", agent)
            await pager.tells("bug")
            await asyncio.sleep(1)
            await pager.stop()
            for node in a, b:
                await say(node, 3, kind="observe", subject="bug", same_as="other")
            if not CONTROL:
                await observe(a, "bug", 4)
            await level(lab)
            await pager.start(b)
            await observe(b, "last", 0), await observe(b, "last", 1)
            await pager.tells("last")
            await asyncio.sleep(3)
        told = pager.told("bug") + pager.told("other")
        figure = f"of a bug that never fell, the pager reported {told}"
        need(told == ["rose"], figure)
    return figure


run(main)
