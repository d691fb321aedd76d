"""An agent's claims are not ordered against its own pending ones, so a retraction withdraws a later observation, or misses an earlier one.

Promise: docs/api.md, "POST /v1/claims": "Without `at`, an observation or derivation follows its origin's retractions in the finding, and a retraction
  follows all that it is to withdraw"; the brief: a real finding is not dismissed.
Steps: in a split, an agent derives a statement from a claim of the other side that is dated a minute ahead (202 pending), and retracts that (202 pending).
  It then reproduces the bug, and observes (201, `stands` true, count 1). The split heals. The agent gives no `at`, and waits for each answer.
  MIRROR=1: it first observes with a time 5 minutes ahead, and then derives and retracts. The observation must fall.
Got: after the heal the observation is retracted, and the count is 0. In the mirror the count stays 1.
Right: 1; in the mirror 0.
Cause: publish/order.go, clocksToPass, sees accepted claims only. The mirror is fixed.
CONTROL=1: no split, so nothing is pending.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def stamp(seconds=0):
    return (datetime.now(timezone.utc) + timedelta(seconds=seconds)).isoformat().replace("+00:00", "Z")


async def main(scratch):
    mirror = os.environ.get("MIRROR") == "1"
    with make(scratch, 4) as lab:
        a, b, c, d = lab.nodes
        await lab.up()
        if not CONTROL:
            split([a, b], [c, d])
        other = await say(c, kind="observe", subject="crash", verdict="seen", at=stamp(60))
        await asyncio.sleep(6)
        statement = dict(subject="s", verdict="v")
        if mirror:
            await say(a, kind="observe", at=stamp(300), **statement)
        guess = await say(a, kind="derive", parents=[other], **statement)
        await say(a, kind="retract", parents=[guess])
        if not mirror:
            code, seen = await a.call("/v1/claims", dict(kind="observe", **statement))
            print(code, "stands:", seen.get("stands"))
        split()
        await level(lab)
        got = [(await counts(n, "s"))["v"] for n in lab.nodes]
        figure = f"after the heal the counts are {got}"
        need(got == [int(not mirror)] * 4, figure)
    return figure


run(main)
