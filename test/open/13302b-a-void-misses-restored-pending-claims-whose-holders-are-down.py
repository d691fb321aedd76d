"""After a restore, `void --after` on the agent's own node exits 0 while the nodes that got its pending claim are down. It only warns of its coverage, and that claim then counts.

Steps: a lab of five. After a good claim, an agent publishes a conclusion that waits for its parent. The lab is backed up, loses every disk, and is
restored through another node. The holders of the conclusion stop. The operator voids all since the good claim. They return, and the parent comes.
With CONTROL they stay up.
Right: the conclusion does not stand, or void says that some may be left and exits 1.
Promise: docs/operations.md#withdraw-claims (it exits with 0 only once it has looked at all that the agent's nodes have acknowledged).
Cause: a void reads every pool that it can, but internal/api/voidhomes.go:unsearchedHomes makes it fail only for the agent's own nodes.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        await lab.up()
        first, *homes = lab.nodes[:4]  # three, since the restore's node may choose any as a keeper
        parents, ids, good, waiting = {}, {}, {}, {}
        for node in homes:  # each parent gets a 202, goes with its disk, and is sent again later
            await covering(lab.nodes, 5)
            parents[node] = dict(
                kind="observe", subject=f"png of {node.name}", verdict="crashes", at=stamp(7200)
            )
            split([node], [other for other in lab.nodes if other is not node])
            ids[node] = await say(node, 1, **parents[node])
            wipe(node)
            split()
            await lab.up()
        for node in homes:
            good[node] = await stored(node, f"a good claim of {node.name}", 1)
        for node in homes:
            waiting[node] = await say(
                node,
                1,
                kind="derive",
                subject=parents[node]["subject"],
                verdict="exploitable",
                parents=[ids[node]],
            )
        await step(first, "backup", scratch / "backup")
        await lose_every_disk(lab)
        await step(first, "restore", scratch / "backup")
        await lab.up()
        await covering(lab.nodes, 5)
        await asyncio.sleep(5)
        own = min([((await node.status())["pending"], node.name, node) for node in homes])[2]
        holders = [node for node, code in zip(lab.nodes, await codes(lab.nodes, waiting[own])) if code != 404]
        need(own not in holders and len(holders) <= 2, f"harness: {[node.name for node in holders]} hold it")
        if not CONTROL:
            for node in holders:
                node.kill(signal.SIGTERM)
            await asyncio.sleep(10)
        code, _ = await cli(
            own,
            "void",
            "agent",
            own.agents[1]["name"],
            "--after",
            good[own],
            "--authority",
            lab.root / "authority.key",
        )
        await lab.up()
        need(await say(own, 1, **parents[own]) == ids[own], "harness: the parent has another id")
        await covering(lab.nodes, 5)
        await asyncio.sleep(8)
        count = (await counts(own, parents[own]["subject"])).get("exploitable", 0)
        figure = f"void exited {code}, and the conclusion's finding counts {count}"
        need(code != 0 or count == 0, figure)
    return figure


run(main)
