"""Upgrading, going back and upgrading again brings dropped claims back on every node, if one store once had damage (3309b again).

Steps: under the last release, 8 KiB of A's log are damaged and its index is rebuilt. Peers mend it, and the lab makes a drop. Upgrade A, take it back,
and upgrade it again. With CONTROL it is only restarted after the upgrade.
Right: every node holds what it did after the drop.
Promise: E2, "a drop is never undone".
Cause: not traced. Each change of release rebuilds the index. After a rebuild by the last release, disownStrays in internal/store/strays.go seems
not to take the dropped claims' spare records for unclaimed: see its conditions in recallStrays, and pool.Holds in planStored.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from operator_steps import *


async def main(scratch: Path) -> str:
    old, new = os.environ["ECHOMEM_BEFORE"], build(scratch)
    with Lab(scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=old) as lab:
        await lab.up()
        a, every = lab.nodes[0], []

        async def publish(claims, agent):
            every.extend(ids := await batch(a, claims, agent))
            return ids

        ids = await publish(
            [
                dict(kind="observe", subject=f"s{i}", verdict="v", body=os.urandom(99).hex())
                for i in range(200)
            ],
            0,
        )
        await publish([dict(kind="observe", subject=f"s{i}", verdict="v") for i in range(0, 200, 2)], 1)
        for agent in (2, 3):
            ids = await publish([dict(kind="relay", parents=[i]) for i in ids], agent)
        await publish(
            [
                dict(kind="derive", subject=f"d{n // 2}", verdict="v", parents=[i])
                for n, i in enumerate(ids[:100])
            ],
            2,
        )
        await publish([dict(kind="observe", subject=f"d{n}", verdict="v") for n in range(50)], 1)
        await level(lab)
        a.kill(signal.SIGTERM)
        with open(max((a.dir / "data/log").iterdir(), key=lambda p: p.stat().st_size), "r+b") as log:
            log.seek(4096)
            log.write(os.urandom(8192))
        shutil.rmtree(a.dir / "data/index")
        await lab.up()
        await level(lab)
        await asyncio.sleep(5)
        await short_policy(lab)
        await pass_horizon(lab.nodes)
        await asyncio.sleep(6)
        await level(lab)
        gone = [i for i in every if await codes(lab.nodes, i) == [410] * 3]
        need(gone, "harness: nothing was dropped")
        for program in (new, new if CONTROL else old, new):
            a.kill(signal.SIGTERM)
            a.binary = program
            await lab.up()
            await level(lab)
            await asyncio.sleep(3)
        back = [i for i in gone if await codes(lab.nodes, i) == [200] * 3]
        need(
            not back, f"{len(back)} of {len(gone)} claims that had expired (410) are back (200) on every node"
        )
    return "the drop stood"


run(main)
