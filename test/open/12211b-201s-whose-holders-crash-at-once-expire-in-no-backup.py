"""Two nodes that are cut off give 201s between them, and both crash at once. When they return they drop those claims, before any backup has them, though backups ran all along.

Steps: five nodes under a policy, with a backup every 3 s. Two are cut off, acknowledge, and are killed. The operator retires them, which stands for a lab in which they are a tenth,
and the rest make a cut. The two start again with their disks. The folder is then read as an archive, in a lab of its own. With CONTROL they are killed only after 15 s.
Right: the archive has every acknowledged claim.
Promise: docs/expiry.md ("to lose nothing, add to that folder more often than --at-least"),
Cause: internal/mesh/unspread.go:tendUnshared writes a claim down only once it is overdue, about 7 s later. Until then only memory says that the lab has not seen it.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


async def read_archive(scratch, lab, folder, ids):
    """Restores a folder into a lab of its own, as docs/expiry.md says, and returns the ids that it lacks. The live lab is stopped."""
    for node in lab.nodes:
        node.kill()
    with Lab(scratch, 1, "--hosts", "127.0.2.1", "--authority", lab.root / "authority.key") as reading:
        node = reading.nodes[0]
        await serving(node)
        await authority(lab, node, "retain", "--all")
        await step(node, "restore", folder)
        return [
            claim for claim in ids if (await node.call(f"/v1/claims/{claim}?stale=true"))[0] not in (200, 202)
        ]


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        await lab.up(120)
        node, folder, stop = lab.nodes[0], scratch / "archive", False
        away = lab.nodes[-2:]
        rest = [each for each in lab.nodes if each not in away]
        await step(node, "backup", folder)
        await short_policy(lab, claims=1, at_least="12s", grace="3s")

        async def backups():
            while not stop:
                await step(node, "backup", folder)
                await asyncio.sleep(3)

        running = asyncio.create_task(backups())
        await pass_horizon(lab.nodes, limit=90)
        split(away, rest)
        ids = [await stored(away[0], f"lone {i}") for i in range(3)]
        published = utc()
        await asyncio.sleep(15 * CONTROL)
        for each in away:
            each.kill()
        for each in away:
            await authority(lab, node, "retire", each.name)
        await pass_horizon(rest, published, limit=120)
        split()
        await serving(*away)
        await all_ready(away, 90)
        await pass_horizon(rest, limit=120)
        stop = True
        await running
        out = await step(node, "backup", folder)
        live = {code for claim in ids for code in await codes(lab.nodes, claim + "?stale=true")}
        lacks = await read_archive(scratch, lab, folder, ids)
        figure = f"the archive lacks {len(lacks)} of {len(ids)} acknowledged claims, which read {sorted(live)} in the lab; every backup exited 0"
        need(not lacks, figure)
    return figure


run(main)
