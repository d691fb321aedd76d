"""A pager that is away for a void and a clean restart of its node misses rises and falls, though every claim is held.

Steps: stop a pager. Two agents confirm a bug, and one of them is then voided. Restart the node cleanly, and start the pager.
Right: it reports the rise and the fall, as it does with no restart.
Promise: "It outlasts restarts of the node, and misses nothing." (watch --help) docs/reference/api.md allows the stream a 410 here.
Cause: after a restart Arrivals.After is not exact. afreshAt (query/watch/afresh.go) then fails canPlace, and replays the old claims under the
present records. It answers 200, so Pager.Skipping gives no warning either.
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
            await observe(a, "first", 0), await observe(a, "first", 1)
            await pager.tells("first")
            await asyncio.sleep(1)
            await pager.stop()
            since = stamp()
            for agent in 0, 2:
                await say(a, agent, kind="observe", subject="bug", verdict="exploitable")
            await asyncio.sleep(1.5)
            await authority(
                lab, a, "void", "agent", a.agents[2]["name"], "--since", since, "--until", stamp()
            )
            await asyncio.sleep(1.5)
            if not CONTROL:
                a.kill(signal.SIGTERM)
            await lab.up()
            await pager.start(a)
            await observe(a, "last", 0), await observe(a, "last", 1)
            await pager.tells("last")
            await asyncio.sleep(1)
        figure = f"the pager reported {pager.told('bug')}"
        need(pager.told("bug") == ["rose", "fell"], figure)
    return figure


run(main)
