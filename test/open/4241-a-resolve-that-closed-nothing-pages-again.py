"""A pager pages an open bug a second time, under a new number, after a resolve that closed nothing.

Steps: `watch --open --state` pages a bug. An agent resolves it, dated by a fix that is older than both sightings, so its open count stays 2.
The running pager rightly says nothing. Later the pager is stopped, unrelated claims expire, the node restarts, and the pager is started.
Right: no second report, as with de97a1f.
Promise: "Started again, on any node, it reports only what rose or fell meanwhile." (watch --help)
Cause: nextNews (tools/notify/news.go) now takes any resolved_at later than the last report's for a regression, even one from before every claim that
it reported, and even one that came while it was in step with the watch, which would have told of a fall. Every start afresh reaches this.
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
