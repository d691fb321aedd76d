"""Past 4,096 awaited parents, a node that comes back spares an old claim that the lab has dropped, and the lab takes it again.

Promise: docs/expiry.md: "All nodes then drop the same old claims together, for good."
Steps: pending claims wait for 4,096 old parents, and an old claim lies between the nearest two. A node whose own pending claim waits for one more is down for the cut.
Got: that node joins those two spans as it follows, and keeps the claim. It reads 200 where it read 410, and a feed shows it a second time.
Right: it still reads 410.
CONTROL=1: pending claims wait for 4,000 parents."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 4) as lab:
        a, away = lab.nodes[0], lab.nodes[3]
        await lab.up()
        then = datetime.now(timezone.utc) - timedelta(hours=48)

        def waiting(seconds):
            parent = f"{int((then.timestamp() + seconds) * 1e6):016x}-{0:064x}"
            return dict(kind="derive", subject="waiting", verdict="v", parents=[parent])

        old = await say(a, kind="observe", subject="old", verdict="v", at=then.isoformat())
        await observe(a, "young")
        await lab.agree(2)
        for node in lab.nodes[:3]:
            node.kill(signal.SIGTERM)
        await say(away, **waiting(-3600))
        away.kill(signal.SIGTERM)
        for node in lab.nodes[:3]:
            node.start()
        need(await ready(a, 60), "harness: not ready")
        parents = [-0.5, 0.5] + [10 * i for i in range(1, (4000 if CONTROL else 4096) - 1)]
        for i in range(0, len(parents), 512):
            await batch(a, [waiting(s) for s in parents[i : i + 512]])
        await retain(lab, "--claims", 1, "--step", "1h")

        async def read():
            return {(await n.call(f"/v1/claims/{old}"))[0] for n in lab.nodes[:3]}

        async def dropped():
            return await read() == {410}

        async def level():
            seen = {(s.get("state"), s.get("horizon"), s.get("digest")) for s in await lab.statuses()}
            return len(seen) == 1 and seen.pop()[0] == "ready"

        await until(dropped, 60, "harness: no drop")
        away.start()
        await until(level, 60, "harness: no agreement")
        need((codes := await read()) == {410}, f"a claim that read 410 now reads {sorted(codes)}")
    return "the claim still reads 410"


run(main)
