"""Importing an unchanged file again brings back a resolve that its agent has retracted, and closes a live bug.

Steps: import a file of JSON Lines with one resolve. The fix did not work, so retract that resolve. Import the same file again.
Right: the line is skipped as withdrawn, as an observation's is, and the bug stays open.
Promise: "Importing again brings back nothing that you retracted or the authority voided." (docs/import.md)
"A line with no run or at stays withdrawn when its unchanged file is imported again." (CHANGELOG.md)
Cause: keyer.key in internal/tools/importer/keys.go gives a key only to observations and derivations, and a resolve can have none.
So each import dates the line anew, and it is another resolve.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node, file = lab.nodes[0], scratch / "fixed.jsonl"
        for agent in (1, 2):
            _, seen = await observe(node, "libpng png_read_row", agent)

        async def still_open():
            return (await node.get(f"/v1/findings/{seen['finding']}"))["open_count"]

        dated = {"at": datetime.now(timezone.utc).isoformat()} if CONTROL else {}
        file.write_text(
            json.dumps({"kind": "resolve", "finding": seen["finding"], "body": "fixed in 9f2c1e", **dated})
            + "\n"
        )
        resolve = json.loads(await command(node, "import", file, "--json"))["claims"][0]["id"]
        await command(node, "retract", resolve)
        need(await still_open() == 2, "harness: the retraction did not reopen the bug")
        _, said = await cli(node, "import", file)
        figure = f"the second import said {said.splitlines()[0]!r}, and the open count went from 2 to {await still_open()}"
        need(await still_open() == 2, figure)
    return figure


run(main)
