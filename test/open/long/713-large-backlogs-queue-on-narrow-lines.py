"""Nodes on narrow lines of their own queue for turns at an idle peer, so a backlog that fits through each line in 40 s takes over 60.

LONG
Steps: a hub and 11 branches, each on its own line of 1 Mbit/s with a round trip of 200 ms. The branches reach only the hub.
  All lines are cut for 8 s, in which the hub takes 6,000 claims (4 MB). The lines come back.
Right: one digest within 60 s.
Cause: a backlog of over 4,096 claims needs a turn (repair/turns.go), and each holder keeps it for as long as its own line takes.
CONTROL=1: 64 Mbit/s and 2 ms for the lines.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *
from paths import paths

N, CLAIMS = 12, 6000
RTT, KBIT = (0.002, 64000) if CONTROL else (0.2, 1000)


async def main(scratch):
    with make(scratch, N) as lab:
        hub, *branches = lab.nodes
        plan = {
            (a.host, b.host): ((b.host, "down"), RTT / 2, KBIT)
            for a in lab.nodes
            for b in branches
            if a is not b
        }
        plan |= {(b.host, hub.host): ((b.host, "up"), RTT / 2, KBIT) for b in branches}
        paths(plan)
        await lab.up()
        await asyncio.sleep(3)
        split(*([n] for n in lab.nodes))
        await asyncio.sleep(7)
        for k in range(0, CLAIMS, 500):
            await batch(
                hub,
                [
                    dict(kind="observe", subject=f"crash {k + j}", verdict="v", body=os.urandom(250).hex())
                    for j in range(500)
                ],
            )
        await asyncio.sleep(1)
        split(*([b] for b in branches))
        healed = now()
        try:
            return f"one digest {await lab.agree(CLAIMS, 60):.0f} s after the heal"
        except Short:
            held = sorted(s.get("claims") for s in await lab.statuses())
            await lab.agree(CLAIMS, 90)
            raise Short(
                f"60 s after the heal the nodes held {held} claims; they agreed after {now() - healed:.0f} s"
            )


run(main)
