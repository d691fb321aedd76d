"""An unchanged file whose date is ahead passes for new on a refilling node, and its resolve closes a regression.

Steps: a file that resolves a bug is dated 20 s ahead, as by a file server's fast clock. It is imported, and the bug is seen again. The node comes back
cut off, with an empty disk, before that date. Once the date has passed the file is imported again, and the lab heals. CONTROL dates the file rightly.
Right: the bug stays open. The import may wait.
Promise: a line "keeps its date, and changes no count, until its file changes or is touched" (docs/import.md).
Cause: awaitRefill (internal/tools/importer/refill.go) takes a file that is dated after the node's start for one that cannot have been imported before it.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, *rest = lab.nodes
        _, seen = await observe(rest[0], "bug")
        await level(lab)
        file, dated = scratch / "fix.jsonl", time.time() + 20
        file.write_text(json.dumps(dict(kind="resolve", parents=[seen["id"]])) + "\n")
        if not CONTROL:
            os.utime(file, (dated, dated))
        await command(a, "import", file)
        await level(lab)
        await observe(rest[0], "bug", 1)
        await level(lab)
        wipe(a)
        split([a], rest)
        a.start()
        await until(a.status, 10, "harness: the node's start")
        need(time.time() < dated, "harness: the node started too late")
        await asyncio.sleep(dated + 1 - time.time())
        again = asyncio.create_task(cli(a, "import", file))
        await asyncio.sleep(3)
        split()
        await again
        await level(lab)
        still = (await a.get("/v1/findings/" + seen["finding"]))["open_count"]
        figure = f"the regression's open count is {still}"
        need(still == 1, figure)
    return figure


run(main)
