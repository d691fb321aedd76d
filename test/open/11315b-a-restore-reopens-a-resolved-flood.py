"""A lab is backed up. A drop thins Ann's 200 sightings of a bug, which is then resolved. The operator restores that backup, as after a loss. The bug reopens, and no later cut closes it again.

Promise: "Claims that are restored into a lab with a policy expire again" (docs/expiry.md), and the lab had held those sightings before the fix. Nobody has seen the bug since.
Cause: internal/retention/marking/deciders.go keeps all of a finding's standing sightings only up to mostPlain (128) old plain ones. Past that it keeps the ends and those that now reopen it.
internal/publish/resolve.go:fillResolve lists only what is still held, so whatever had expired reads as a regression.
With CONTROL the bug is resolved before the drop.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a = lab.nodes[0]
        seen = await batch(
            a,
            [
                dict(kind="observe", subject="crash", verdict="reported", at=stamp(9000 - 5 * i))
                for i in range(200)
            ],
            1,
        )
        await say(a, 2, kind="relay", parents=seen[:1])  # which keeps the finding
        lone = await noise(a, 10, at=stamp(7200))
        await noise(a, 10)
        await level(lab)
        await command(a, "backup", scratch / "backups", "--dir", a.dir)

        async def expired():
            await noise(a, 5)
            return set(await codes(lab.nodes, lone[0])) == {410}

        async def opened():
            return {
                (await node.get("/v1/findings?subject=crash"))["findings"][0]["open_count"]
                for node in lab.nodes
            }

        if CONTROL:
            await say(a, 3, kind="resolve", parents=seen[:1])
        await short_policy(lab, "--now", at_least="1h", grace="10m")
        await until(expired, 60, "harness: the drop")
        if not CONTROL:
            await say(a, 3, kind="resolve", parents=seen[:1])
        await level(lab)
        need(await opened() == {0}, "harness: the resolve does not close it")
        await command(a, "restore", scratch / "backups")
        need(200 in await codes([a], lone[0]), "harness: the restore brought nothing")
        await until(expired, 90, "harness: the next drop")
        await asyncio.sleep(5)
        await level(lab)
        after = await opened()
        said = f"open_count was 0 before the restore, and is {after} once the rest has expired again"
        need(after == {0}, said)
        return said


run(main)
