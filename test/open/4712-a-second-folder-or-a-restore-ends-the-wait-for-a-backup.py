"""With no fault, a backup into a second folder, or a restore that brings nothing, lets backdated claims expire before the archive has them.

Steps: a lab adds to its archive far more often than --at-least. Between two runs it takes 10 claims with an old `at`. Then the archive is restored,
which brings nothing (DOOR=restore), or a one-off backup goes to another folder (DOOR=folder). The horizon moves. CONTROL does neither.
Right: the archive's next run gets the 10. With DOOR=restore no backup at all has them.
Promise: "To lose nothing afterwards, add to that folder more often than `--at-least`"; the one exception needs a restart and a fault (docs/expiry.md).
Cause (read, not traced): BackedUpAt is bookmarks.Latest(), whatever its folder, and restoredSnapshot places a bookmark too. eachUnsaved in
internal/retention/backdated.go then sets the served run aside, since run.at < backedUpAt, and takes all before that time for saved.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *

DOOR = os.environ.get("DOOR", "restore")


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes

        async def back_up(folder="archive", node=a):
            added = re.search(r"added (\d+)", await step(node, "backup", scratch / folder, "--dir", node.dir))
            return int(added[1]) if added else 0

        await noise(a, 10, at=stamp(9000))
        await noise(a, 20, at=stamp(8000))
        await short_policy(lab, claims=20, at_least="1h")
        await until(lambda: passed(lab.nodes, utc(8500)), 30, "harness: the first drop")
        await back_up()
        await asyncio.sleep(2)
        ids = await noise(c, 10, at=stamp(7000))
        await asyncio.sleep(3)
        if CONTROL:
            pass
        elif DOOR == "restore":
            await step(a, "restore", scratch / "archive")
        else:
            await back_up("another", b)
        await asyncio.sleep(2)
        await noise(a, 30)
        await until(lambda: passed(lab.nodes, utc(6000)), 40, "harness: the second drop")
        await asyncio.sleep(3)
        saved = await back_up() - 30
        figure = f"the archive got {saved} of 10 backdated claims, and the nodes answer {await codes(lab.nodes, ids[0])}"
        need(saved == 10, figure)
    return figure


run(main)
