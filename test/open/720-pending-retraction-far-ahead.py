"""A pending retraction that rests on a claim dated over 10 minutes ahead withdraws its agent's later observation.

Promise: docs/api.md, "POST /v1/claims": "Without `at`, an observation or derivation follows its origin's retractions in the finding".
Steps: a node with a clock an hour ahead starts cut off, and publishes. On the other side an agent derives from that claim (202 pending),
  retracts that (202 pending), and observes. The split heals.
Got: the count is 0. Right: 1.
Cause: publish/order.go cannot tell such a parent from a mistyped id, and follows neither.
CONTROL=1: the clock is 5 minutes ahead.
"""

import contextlib, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from clocks import *


async def main(scratch):
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        clock = Clock(scratch, c)
        await lab.up()
        split([a, b], [c])
        c.kill(signal.SIGTERM)
        clock.step(5 / 60 if CONTROL else 1)
        c.start()

        async def takes_claims():
            with contextlib.suppress(OSError):
                return (await observe(c, "first"))[0] == 202

        await until(takes_claims, 60, "harness: the node starts")
        guess = await say(
            a,
            kind="derive",
            parents=[await say(c, kind="observe", subject="crash", verdict="seen")],
            subject="s",
            verdict="v",
        )
        await say(a, kind="retract", parents=[guess])
        await say(a, kind="observe", subject="s", verdict="v")
        split()
        await level(lab)
        got = (await counts(a, "s"))["v"]
        figure = f"after the heal the count is {got}"
        need(got == 1, figure)
    return figure


run(main)
