"""A node whose drop took nothing refuses a drain if it restarts within its own grace.

Steps: a node that has dropped claims before is down while a new policy moves the horizon and takes nothing. It returns, restarts, and is drained.
Got: "it keeps dropped claims", though it keeps none. Right: drained.
CONTROL=1: no second restart. WAIT=30s outlasts the grace.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def ago(h):
    return (datetime.now(timezone.utc) - timedelta(hours=h)).isoformat()


async def main(scratch):
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        await lab.up()
        await batch(
            a, [dict(kind="observe", subject=f"old {i}", verdict="v", at=ago(48)) for i in range(100)]
        )
        for agent in (1, 2):  # a confirmed finding, which no policy here drops
            await batch(
                a,
                [dict(kind="observe", subject=f"kept {i}", verdict="v", at=ago(20)) for i in range(5)],
                agent,
            )
        await observe(a, "young")
        await retain(lab, "--claims", 1, "--step", "1h", grace="2s")
        await lab.agree(11)
        await asyncio.sleep(5)
        before = await c.status()
        c.kill(signal.SIGTERM)
        await retain(lab, "--at-least", "12h", grace="12s")
        await asyncio.sleep(16)
        await lab.up()
        await asyncio.sleep(1.5)
        if not CONTROL:
            c.kill(signal.SIGTERM)
            await lab.up()
        after = await c.status()
        print([(s["expired"], s.get("horizon")) for s in (before, after)])
        need(before["expired"] == after["expired"], "harness: the second policy takes nothing")
        code, out = await cli(c, "drain", "--timeout", os.environ.get("WAIT", "4s"))
        need(code == 0, f"exit {code}: {out.strip().splitlines()[-1]}")
    return "drained"


run(main)
