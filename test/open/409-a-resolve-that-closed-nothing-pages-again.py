"""A pager pages an open bug a second time, after a resolve that closed nothing and one more sighting.

Steps: page a bug. Resolve it, dated by a fix that is older than its sightings, and see it again. Stop the pager over a drop and a restart.
Right: no second report.
Cause: after a fresh start, nextNews in internal/tools/notify cannot tell whether the resolve had closed the bug.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from pagers import Pager


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        async with Pager(scratch, "--open") as pager:
            await pager.start(a)
            for agent in 0, 1:
                claim = await say(a, agent, kind="observe", subject="bug", verdict="exploitable")
            await pager.tells("bug")
            if not CONTROL:
                await say(a, 2, kind="resolve", parents=[claim], at=stamp(600))
            await observe(a, "bug", 3)
            await observe(a, "first", 0), await observe(a, "first", 1)
            await pager.tells("first")
            await asyncio.sleep(1)
            need(pager.told("bug") == ["rose"], "harness: the resolve closed the bug")
            await pager.stop()
            await short_policy(lab)
            await noise(a, 20)
            await pass_horizon([a])
            a.kill(signal.SIGTERM)
            await lab.up()
            await pager.start(a)
            await observe(a, "last", 0), await observe(a, "last", 1)
            await pager.tells("last")
            await asyncio.sleep(2)
        figure = f"the bug's open count was 2 throughout; the pager reported {[(r['report'], r.get('fell', False), r['open_count']) for r in pager.reports if r['subject'] == 'bug']} (number, fell, open)"
        need(pager.told("bug") == ["rose"], figure)
    return figure


run(main)
