"""While a machine is down, the lab confirms ten bugs. Later the machine boots, and with its node it starts a pager for the first time, with --from now.
All ten stood before that start, and none has been seen since. All ten are paged.

Promise: --from now skips what stands at the first start. docs/triage.md excepts only an old bug that is seen again while the node is down.
Cause: internal/tools/notify/fromnow.go:skipPast asks what this node had accepted by then, and query/watch/position.go:goBackTo lets only a first fill
stand for what the lab had, and not a catch-up after a restart.
Fix: treat the catch-up as a fill is treated, and go by dates for what it brings.
With CONTROL the pager starts once its node is ready.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from pagers import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        await observe(a, "something")
        await level(lab)
        c.kill(signal.SIGTERM)
        for node in a, b:
            await batch(
                node, [dict(kind="observe", subject=f"old {k}", verdict="exploitable") for k in range(10)]
            )
        await asyncio.sleep(10)
        if CONTROL:
            await lab.up()
            await level(lab)
        async with Pager(scratch, "--from", "now") as pager:
            await pager.start(c)
            await asyncio.sleep(2)
            await lab.up()
            await asyncio.sleep(3)
            for node in a, b:
                await observe(node, "new")
            await pager.tells("new")
            old = [r["subject"] for r in pager.reports if r["subject"] != "new"]
    figure = f"--from now paged {len(old)} bugs that were confirmed 10 s before its first start"
    need(not old, figure)
    return figure


run(main)
