"""A file of one resolve, whose date is a minute ahead, brings that back at its next import after it was retracted.

Right: the bug stays open, as it does with CONTROL, where the date is right.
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

        file.write_text(json.dumps({"kind": "resolve", "finding": seen["finding"]}))
        if not CONTROL:
            os.utime(file, (time.time() + 60,) * 2)
        resolve = json.loads(await command(node, "import", file, "--json"))["claims"][0]["id"]
        await command(node, "retract", resolve)
        need(await still_open() == 2, "harness: the retraction did not reopen the bug")
        _, said = await cli(node, "import", file)
        figure = f"the second import said {said.splitlines()[0]!r}, and the open count went from 2 to {await still_open()}"
        need(await still_open() == 2, figure)
    return figure


run(main)
