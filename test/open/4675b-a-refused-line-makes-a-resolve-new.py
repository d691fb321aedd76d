"""A file has a refused line and then a resolve. Importing it again closes a regression.

Right: the bug stays open, as it does with CONTROL, which leaves that line out.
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

        bad = json.dumps({"kind": "observe", "finding": seen["finding"], "confidence": 90})
        file.write_text(
            "\n".join([bad, json.dumps({"kind": "resolve", "finding": seen["finding"]})][CONTROL:])
        )
        await cli(node, "import", file)
        await observe(node, "libpng png_read_row", 1)
        await cli(node, "import", file)
        figure = f"the open count went from 1 to {await still_open()}"
        need(await still_open() == 1, figure)
    return figure


run(main)
