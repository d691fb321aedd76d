"""A lab's count goes 2, 3, 2 in a split. A pager that is moved to the side with only the retraction should report no fall."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    watch = ["watch", "--min-count", "2", "--state", str(scratch / "pager.state"), "--limit", "1", "--json"]
    with make(scratch, 4) as lab:
        await lab.up()
        near, far = lab.nodes[0], lab.nodes[2]
        await observe(near, "s")
        _, witness = await observe(far, "s")
        await level(lab)
        await command(near, *watch)
        split(lab.nodes[:2], lab.nodes[2:])
        await observe(near, "s", agent=1)
        await say(far, kind="retract", parents=[witness["id"]])
        moved = subprocess.run(
            ["timeout", "30", far.binary, *watch], env=far.env(), capture_output=True, text=True
        )
        need('"fell":true' not in moved.stdout, "it reported a fall that holds only on its side")
        need(moved.returncode == 124, f"harness: the pager ended with {moved.returncode}")
    return "it reported nothing"


run(main)
