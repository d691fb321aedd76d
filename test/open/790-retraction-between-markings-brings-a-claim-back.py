"""A retraction that comes while the lab marks lets a node that marks later drop what the others keep, and it takes that again.

Promise: docs/expiry.md: "All nodes then drop the same old claims together, for good."
Steps: an old finding has a count of 2, and a relay. Four nodes mark for a policy's first cut. One witness retracts. One node restarts, and so marks again.
Got: that node drops the relay, the others keep it for the count that it had, and that node takes it again. Its feed shows it a second time.
Right: the feed of the restarted node shows nothing, since nothing is published after it starts.
CONTROL=1: the witness retracts before the policy."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 4) as lab:
        a, b, c, down = lab.nodes
        await lab.up()
        then = (datetime.now(timezone.utc) - timedelta(hours=48)).isoformat()
        old = await batch(
            a, [dict(kind="observe", subject=f"old {i}", verdict="v", at=then) for i in range(100)]
        )
        first, second = [
            await say(a, i, kind="observe", subject="seen", verdict="v", at=then) for i in (0, 1)
        ]
        await say(a, 2, kind="relay", parents=[first], at=then)
        await observe(a, "young")
        if CONTROL:
            await say(a, 1, kind="retract", parents=[second])
        await retain(lab, "--claims", 1, "--step", "1h", grace="10s")
        await asyncio.sleep(2)
        if not CONTROL:
            await say(a, 1, kind="retract", parents=[second])
        await lab.agree(105)
        down.kill()  # so that the next round, which takes the claim again, waits a grace
        c.kill(signal.SIGTERM)
        c.start()
        need(await ready(c, 10), "harness: not ready")
        shown = []

        async def follow():
            async for event in c.events("/v1/feed?stale=true"):
                shown.append(event["id"])

        async def dropped():
            return all([(await n.call(f"/v1/claims/{old[0]}"))[0] == 410 for n in (a, b, c)])

        feed = asyncio.create_task(follow())
        await until(dropped, 60, "harness: no drop")
        await asyncio.sleep(3)
        need(not feed.done(), "harness: the feed ended")
        feed.cancel()
        need(not shown, f"the feed showed {shown} again")
    return "the feed showed nothing again"


run(main)
