"""In a lab that has lost every disk, `restore --abandon` exits 0, and the lab still answers no reads

Steps: wipe every disk of three, and restore an export that is cut short. Its error advises `restore --abandon`; run that.
With CONTROL run `found --again` instead.
Right: the lab answers with the part that came, or the command fails.
Promise: "If it cannot be finished, `echomem restore --abandon --dir DIR` has the lab answer with the part that came" (operations.md).
Cause: it ends the holds, and not the wait of a lost lab. The status does name `found --again`, which works. de97a1f has no such flag.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from operator_steps import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        node, file = lab.nodes[0], scratch / "export"
        await lab.up()
        await observe_many(node, 500)
        await step(node, "export", file)
        file.write_text("".join(file.read_text().splitlines(True)[:200]))
        await lose_every_disk(lab)
        code, out = await cli(node, "restore", file)
        need(code and "--abandon" in out, f"harness: {out}")
        remedy = (
            ("found", "--again", "--authority", lab.root / "authority.key")
            if CONTROL
            else ("restore", "--abandon")
        )
        code, out = await cli(node, *remedy)
        answers = bool(await first_answer(lab.nodes, "/v1/findings", 40))
        figure = (
            f"{remedy[1]} exits {code} with {out.splitlines()[0]!r}; the lab answers within 40 s: {answers}"
        )
        need(code or answers, figure)
    return figure


run(main)
