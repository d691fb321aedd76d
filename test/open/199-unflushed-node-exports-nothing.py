"""193: after every disk is lost, a node that held the claims only as a third copy exports nothing, and exits with 0. WAIT is the seconds before the loss.

CONTROL=1 restarts each node cleanly first, which flushes it.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 8) as lab:
        await lab.up()
        await asyncio.sleep(5)  # past the flushes of a start
        await batch(lab.nodes[0], [dict(kind="observe", subject=f"s {i}", verdict="v") for i in range(200)])
        await lab.agree(200)
        for n in lab.nodes:
            await command(n, "export", scratch / n.name)
        await asyncio.sleep(float(os.environ.get("WAIT", 0)))
        if CONTROL:
            for n in lab.nodes:
                n.kill(signal.SIGTERM)
            await lab.up()
        print(
            "claims in `flushed`:",
            [int.from_bytes((n.dir / "flushed").read_bytes()[:8], "big") for n in lab.nodes],
        )
        for n in lab.nodes:
            wipe(n)
        await lab.up()
        codes = [(await cli(n, "export", scratch / n.name))[0] for n in lab.nodes]
        lines = [len((scratch / n.name).read_text().splitlines()) for n in lab.nodes]
        need(min(lines) >= 200, f"the exports gave {codes}, and the backups have {lines} lines")
        return "every backup is kept"


run(main)
