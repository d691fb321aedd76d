"""As 4181, with --now: a mistake is taken back through a cut-off node that never heard of it. `retain` exits 0, with a warning only, and the others drop by the mistake.

Steps: three nodes under --claims 1000. Cut one off. Sign --claims 5 through the majority. Within its grace sign --claims 500 --now through
  the cut-off node. With CONTROL there is no --now.
Right: `retain` fails, or no claim goes.
Promise: "That holds once `retain` exits 0. It fails if its node is not in touch with over half of the lab" (docs/expiry.md).
Cause: retainFlags.sign in cmd/echomem/retain.go asks mayBeCutOff only without SkipGrace, and Loosened goes by the node's stale policy.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        await short_policy(lab, claims=1000, grace="20s")
        await level(lab)
        split([a, b], [c])
        ids = await noise(a, 200)
        await asyncio.sleep(2)
        await noise(a, 10)
        await short_policy(lab, claims=5, grace="20s")
        await asyncio.sleep(8)
        code, out = await cli(
            c,
            "retain",
            "--claims",
            500,
            *([] if CONTROL else ["--now"]),
            "--yes",
            "--authority",
            lab.root / "authority.key",
        )
        print(out)
        await asyncio.sleep(42)
        split()
        await level(lab)
        gone = sum([200 not in await codes(lab.nodes, i) for i in ids])
        figure = f"`retain --claims 500` exited {code} within the mistake's grace; of 210 claims {gone} are gone from every node, under --claims {(await a.status())['policy']['claims']}"
        need(code != 0 or not gone, figure)
    return figure


run(main)
