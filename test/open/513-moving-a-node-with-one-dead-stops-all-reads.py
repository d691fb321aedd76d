"""With one node of three dead, moving a second by the guide stops every read in the lab, on the untouched node too.

Promise: docs/operations.md, "Move a node" (stop, copy the whole folder, start; it warns only of a folder copied while running,
  after a crash, or before the last run), and a majority answers reads. "A full disk" does say that a copy catches up as a wiped node does.
Steps: three nodes, level. n0002 is killed. n0000 is stopped cleanly, its folder is copied with cp -a and put in place, and it is started.
Got: both running nodes are `catching_up` and give 503 for as long as was watched, with every claim on both. Retiring n0002 ends it.
Right: both answer again, as at 6bb436f; or "Move a node" says to retire or revive dead nodes first.
Cause: 153fc63 caused it. store/receipt.go, openReceipt: any change of the receipt's birth time is errCopied, so mesh/state.go distrusts
  the disk, and one trusted node of three cannot vouch for it. Availability only: nothing is lost or answered wrongly.
CONTROL=1: the node is restarted, and its folder is not copied.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        await a.call("/v1/claims", dict(kind="observe", subject="s", verdict="v"))
        await lab.agree(1)
        c.kill()
        await asyncio.sleep(1)
        a.kill(signal.SIGTERM)
        if not CONTROL:
            subprocess.run(
                f"cp -a {a.dir} {a.dir}.c && rm -r {a.dir} && mv {a.dir}.c {a.dir}", shell=True, check=True
            )
        a.start()
        await asyncio.sleep(8)

        async def reads():
            return [(await n.call("/v1/findings"))[0] for n in (a, b)] == [200, 200]

        await until(reads, 30, "both running nodes answer reads")
    return "both running nodes answer reads"


run(main)
