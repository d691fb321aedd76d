"""In a lab of two whose other node runs 0.3.0, every fresh read gets 503 at 2 of 2.

Steps: one node of two is upgraded from 0.3.0, and is read with fresh=true. CONTROL upgrades both. A peer of de97a1f is fine.
Right: 200, as when it is upgraded to de97a1f. This is minor: it ends with the upgrade, and the manual says that 0.3.0 cannot take
part.
Promise: a fresh read waits "until the node has heard from 45% of the lab since the call began, itself included"
(docs/reference/api.md); "Old and new nodes work together" (docs/operations.md).
Cause: lead in internal/mesh/poll/poll.go waits while CoversAnother, though that peer's release never answers a poll.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


async def main(scratch: Path) -> str:
    with Lab(scratch, 2, "--hosts", "127.0.1.1,127.0.1.2", binary=previous_release(scratch)) as lab:
        await lab.up()
        a, b = lab.nodes
        for node in lab.nodes if CONTROL else [a]:
            node.kill(signal.SIGTERM)
            node.binary = build(scratch)
            await lab.up()
        await covering([a], 2)
        claim = await stored(a, "the finding")
        read = [(await look(a, f"/v1/claims/{claim}?fresh=true"))[:3] for _ in range(5)]
        figure = f"fresh reads give {read}"
        need(all(code == 200 for code, *_ in read), figure)
    return figure


run(main)
