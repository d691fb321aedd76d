"""A joined pager that is moved never pages a regression, if the resolve is dated by its fix and is on a finding that was linked meanwhile.

Steps: `watch --open --joined --state` pages a bug, seen in a build of an hour ago. Stop it. Agents link another finding to the bug, and resolve that one,
dated by a fix of ten minutes ago. The joined open count is 0. Two agents see the bug in a new build. Start the pager on another node.
Right: a second page, as when the resolve is dated now (what the fix of 3365 left).
Promise: "Started again, on any node, it reports only what rose or fell meanwhile"; a regression rises again (watch --help).
Cause: cameWithMember (tools/notify/joined.go) takes a new member's resolve for an old one if its `at` is before the reported last_at.
The recipe now dates a resolve by its fix, and sightings count by built_at, so that is the usual case. noteGroup then marks it as seen for good.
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
        await level(lab)
        async with Pager(scratch, "--open", "--joined") as pager:
            await pager.start(a)
            for agent in 0, 1:
                await observe(a, "bug", agent, built_at=stamp(3600))
            await pager.tells("bug")
            await asyncio.sleep(1)
            await pager.stop()
            other = await say(
                a, 2, kind="observe", subject="other", verdict="exploitable", built_at=stamp(3600)
            )
            for node in a, b:
                await say(node, 3, kind="observe", subject="bug", same_as="other")
            await level(lab)
            await say(a, 2, kind="resolve", parents=[other], at=stamp(0 if CONTROL else 600))

            async def open_count():
                return (await a.get("/v1/findings?subject=bug"))["findings"][0]["joined_open_count"]

            need(await open_count() == 0, "harness: the resolve closed nothing")
            for agent in 0, 1:
                await observe(a, "bug", agent, built_at=stamp())
            need(await open_count() == 2, "harness: no regression")
            await level(lab)
            await pager.start(b)
            await observe(b, "last", 0), await observe(b, "last", 1)
            await pager.tells("last")
            await asyncio.sleep(3)
        figure = f"the joined open count went 2, 0, 2; the pager reported {pager.told('bug')}"
        need(pager.told("bug").count("rose") == 2, figure)
    return figure


run(main)
