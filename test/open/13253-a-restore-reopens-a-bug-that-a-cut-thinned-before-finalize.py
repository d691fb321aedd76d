"""Sightings that a cut of level 5 thinned come back at level 6 from a backup, and reopen a bug that was resolved at level 6.

Promise: the changelog, "a late or retracted resolve, a returning node or a restore no longer changes whether it is open";
Cause: a resolve lists only the sightings that are held (internal/publish/resolve.go:listed), and level 6 does not give back what earlier cuts took. 0.6.0 does the same.
Fix: say in the changelog that this holds only for findings that no earlier cut has thinned.
With CONTROL the lab is finalized before the cut.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
os.environ.setdefault("RELEASED", "5da41bdf")
from expiring import *


async def main(scratch):
    before = os.environ.get("ECHOMEM_LEVEL_4") or str(released(scratch) / "echomem")
    with Lab(scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=before) as lab:
        await lab.up()
        a = lab.nodes[0]
        for node in lab.nodes:
            node.kill(signal.SIGTERM)
            node.binary = build(scratch)
            await lab.up()
        if CONTROL:
            await authority(lab, a, "upgrade", "finalize", "--yes")
        seen = [
            await say(a, 1, kind="observe", subject="crash", verdict="reported", at=stamp(9000 - 10 * i))
            for i in range(3)
        ]
        await say(a, 2, kind="relay", parents=seen[:1])
        await noise(a, 10, at=stamp(7200))
        await noise(a, 10)
        await level(lab)
        await command(a, "backup", scratch / "backup", "--dir", a.dir)
        await short_policy(lab, "--now", claims=10, at_least="1h")
        await until(lambda: passed(lab.nodes, utc(8000)), 30, "harness: the drop")
        await level(lab)
        if not CONTROL:
            await authority(lab, a, "upgrade", "finalize", "--yes")
        await asyncio.sleep(2)
        await say(a, 3, kind="resolve", parents=seen[-1:])

        async def opened():
            await level(lab)
            return (await a.get("/v1/findings?subject=crash"))["findings"][0]["open_count"]

        need(await opened() == 0, "harness: the resolve does not close it")
        await command(a, "restore", scratch / "backup")
        await asyncio.sleep(10)
        count = await opened()
        need(count == 0, f"the resolved bug has open count {count} after the restore")
        return "the resolved bug stays closed"


run(main)
