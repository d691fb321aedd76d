"""Restarting nodes during the upgrade's rebuild makes them take their sound disks for old ones, and a majority answers no read.

Promise: S8 and docs/operations.md, "A node that refuses reads": a cold start needs more than half of the roster. CHANGELOG.md names one exception, "a node whose
newest claim has expired", which is not the case here.
Steps: a lab of 6bb436f with three nodes has collected once. All stop for the upgrade, and one machine does not come back yet. The other two start, and are
restarted before their rebuild ends, as when the changelog's steps are run twice. (Running the new `verify` on them before the first start does the same.)
Got: both log "this node's disk is older than it was", and refuse reads until the last machine is back or is retired.
Right result: ready at 2 of 3, as with CONTROL=1, which lets the first rebuild finish before the restart.
Cause: Store.Renumbered (store/log.go) works only in the process that found the old index (`upgraded`, store/open.go), and that fact is not saved.
Run it in the checkout, or set OLD to a program of 6bb436f.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    new, old = build(scratch), os.environ.get("OLD") or str(released(scratch) / "echomem")
    began = datetime.now(timezone.utc) - timedelta(hours=300)
    with Lab(scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=old) as lab:
        a, b, c = lab.nodes
        await lab.up()
        for k in range(150):
            await batch(
                a,
                [
                    dict(
                        kind="observe",
                        subject=f"{k} {j}",
                        verdict="v",
                        at=(began + timedelta(hours=k)).isoformat(),
                    )
                    for j in range(1000)
                ],
                k % 5,
            )
        (
            await level(lab),
            await retain(lab, "--claims", 100000, "--at-least", "1h"),
            await lab.agree(100000, 90),
        )
        for n in lab.nodes:
            n.kill(signal.SIGTERM)
            n.binary = new
        for n in a, b:
            log = n.dir.parent / f"{n.name}.log"
            log.write_text("")
            n.start()
            while ("msg=serving" if CONTROL else "being rebuilt") not in log.read_text():
                await asyncio.sleep(0.002)
            await asyncio.sleep(0.02)
            n.kill(signal.SIGTERM)
            assert CONTROL or "msg=serving" not in log.read_text(), "harness: the rebuild ended too soon"
        a.start(), b.start()
        good = await ready(a, 30)
        status = await a.status()
        figure = f"with 2 of 3 nodes up and all {status['claims']} claims, the state is {status['state']}: {status.get('reason', '')}"
        need(good, figure)
    return figure


run(main)
