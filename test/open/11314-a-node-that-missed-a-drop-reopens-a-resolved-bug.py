"""All ten nodes hold a bug's 20 old witnesses and one new one. One node is down while a total leaves 8 of the old, and the lab then resolves the bug.
When that node starts again, 8 of the expired witnesses return everywhere, and the bug is open with a count that pages.

Promise: all nodes drop the same claims, and "a drop is never undone"; docs/expiry.md lets an expired claim return if the absent node had cited it, or its finding
is reported again. Here nobody has cited it or seen the bug: the resolve itself brings them back. (docs/reference/counting.md says "joins its finding", which a resolve may be said to do.)
Cause: internal/counting/reasons.go:Witnesses, and without a total closers.go:Reopeners. The node marks for the cut that it missed with a resolve that came after that cut,
and so could not list what had gone. It takes those for regressions, and keeps them.
Fix: in a strict marking, keep no old sighting for being open under a young resolve, unless it was signed on this node.
With CONTROL no node is down. HOW=plain has no total, and one witness whose middle sighting returned below level 6.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


PLAIN = os.environ.get("HOW") == "plain"


async def main(scratch):
    with make(scratch, 10) as lab:  # so that one node is a tenth, and a drop waits for it only one grace
        await lab.up()
        *most, away = lab.nodes
        a = most[0]
        crash = dict(kind="observe", subject="crash", verdict="reported")
        witnesses = [(a, 1)] * 3 if PLAIN else [(node, agent) for node in most[:5] for agent in range(4)]
        seen = [
            await say(node, agent, **crash, at=stamp(9000 - 10 * i))
            for i, (node, agent) in enumerate(witnesses)
        ]
        if PLAIN:
            await say(a, 2, kind="relay", parents=seen[:1])  # which keeps the finding
            old_relay = await say(
                a, 3, kind="relay", parents=seen[:1], at=stamp(8000)
            )  # from level 6 a cut takes only this
        else:
            await say(a, 4, **crash)
            for node in most[:2]:  # confirmed findings, which fill the total
                await batch(
                    node, [dict(crash, subject=f"other-{i}", at=stamp(8000 - 10 * i)) for i in range(40)]
                )
        await noise(a, 10, at=stamp(7200))
        await noise(a, 10)
        await level(lab)
        if not CONTROL:
            away.kill(signal.SIGTERM)
        await short_policy(lab, *[] if PLAIN else ["--total", 60], claims=10, at_least="1h")

        async def dropped():
            return set(await codes(most, old_relay if PLAIN else seen[1])) == {410}

        await until(dropped, 90, "harness: the drop")

        async def numbers(nodes):
            found = [(await node.get("/v1/findings?subject=crash"))["findings"][0] for node in nodes]
            return {(f["count"], f["open_count"]) for f in found}

        await asyncio.sleep(8)
        await say(a, 3, kind="resolve", parents=seen[-1:])
        before = await numbers([a])
        need(not any(opened for _, opened in before), "harness: the resolve does not close it")
        await lab.up()
        await level(lab)
        await asyncio.sleep(10)
        await level(lab)
        after = await numbers(lab.nodes)
        said = f"count and open_count were {before} after the resolve, and are {after} with no new claim"
        need(after == before, said)
        return said


run(main)
