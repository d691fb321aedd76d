"""A total takes a claim that its key withdrew, and the unchanged file that it stopped then counts.

Steps: an agent observes with key K and run j1, and retracts that. It observes with key K and run j2, which the key withdraws. It imports a file
with that line, less the key, which is skipped as withdrawn. The far horizon passes, and it imports the unchanged file again. CONTROL sets no total.
Right: the count stays 0.
Promise: a line "changes no count, until its file changes or is touched" (docs/import.md). Withdrawn claims that stop an import stay (docs/reference/counting.md).
Cause: such a claim stops an import (Queries.WithdrawnByKey), but a drop under a total does not keep it for that.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        node, bug = lab.nodes[0], dict(kind="observe", subject="the bug", verdict="v")
        await say(node, kind="retract", parents=[await say(node, **bug, key="K", run="j1")])
        withdrawn = await say(node, **bug, key="K", run="j2")
        file = scratch / "claims.jsonl"
        file.write_text(json.dumps(dict(bug, run="j2")) + "\n")
        await command(node, "import", file)
        before, moment = await counts(node, "the bug"), utc()
        await short_policy(lab, *("--total", 50) * (not CONTROL))

        async def dropped():
            others = [
                dict(kind="observe", subject=f"other {random.random()}", verdict="v") for _ in range(10)
            ]
            await batch(node, others, 3), await batch(node, others, 4), await noise(node, 5)
            return await passed([node], moment, "horizon" if CONTROL else "far_horizon")

        await until(dropped, 60, "harness: the drop")
        await asyncio.sleep(2)
        (code,) = await codes([node], withdrawn)
        await cli(node, "import", file)
        after = await counts(node, "the bug")
        figure = f"the withdrawn claim gets {code}; the count was {before['v']} after the first import, and is {after['v']} after the second"
        need(after["v"] == 0, figure)
        return figure


run(main)
