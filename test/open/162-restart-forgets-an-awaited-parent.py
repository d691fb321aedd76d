"""After the lab restarts, a node that comes back drops the acknowledged parent for which a peer's pending claim waits.

Promise: docs/expiry.md, "What stays": the parents of a pending claim stay, "whether they hold them or still wait for them"; docs/promises.md, 4.
Steps: one of four nodes stores an observation (202 local) and stops. Another takes a derivation from it (202 pending). A policy's horizon passes the
  observation. The three running nodes are stopped cleanly and started again. The fourth starts.
Got: the observation reads 410 on every node, and the derivation is pending for ever.
Right: both are accepted on every node.
Cause: the list of awaited parents is only in memory (mesh/cuts/cuts.go, Table.awaited), and only a marking fills it (retention/pending.go,
  awaitLacked). A node that starts at the cut in force does not mark. 8e7cf82 did not cause it, but left it: journal/153 has it "by reading",
  and the README's known issues and docs/expiry.md do not.
CONTROL=1: the three do not restart.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def ago(hours):
    return (datetime.now(timezone.utc) - timedelta(hours=hours)).isoformat().replace("+00:00", "Z")


async def main(scratch):
    with make(scratch, 4) as lab:
        a, b, c, d = lab.nodes
        await lab.up()
        for n in (a, b, c):
            n.kill(signal.SIGTERM)
        parent = await say(d, kind="observe", subject="away", verdict="v", at=ago(72))
        d.kill(signal.SIGTERM)

        async def start_three():
            for n in (a, b, c):
                n.start()
            need(all([await ready(n, 30) for n in (a, b, c)]), "harness: not ready")

        await start_three()
        child = await say(a, kind="derive", subject="waiting", verdict="v", parents=[parent])
        old = await batch(
            a, [dict(kind="observe", subject=f"old {i}", verdict="v", at=ago(48)) for i in range(100)]
        )
        await batch(a, [dict(kind="observe", subject=f"young {i}", verdict="v") for i in range(20)])
        await retain(lab, "--claims", 10, "--at-least", "24h", "--step", "1s", grace="3s")

        async def expired():
            return [(await n.call(f"/v1/claims/{old[0]}"))[0] for n in (a, b, c)] == [410] * 3

        await until(expired, 40, "harness: no drop")
        await asyncio.sleep(3)
        if not CONTROL:
            for n in (a, b, c):
                n.kill(signal.SIGTERM)
            await start_three()
        await lab.up()
        for _ in range(20):
            got = [[(await n.call(f"/v1/claims/{i}"))[0] for n in lab.nodes] for i in (parent, child)]
            if got == [[200] * 4] * 2:
                break
            await asyncio.sleep(1)
        figure = f"the parent reads {got[0]}, and its child {got[1]}"
        need(got == [[200] * 4] * 2, figure)
    return figure


run(main)
