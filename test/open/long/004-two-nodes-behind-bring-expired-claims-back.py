"""Expired claims come back through a node that pulls them from another laggard while it marks.

Steps: one node is down while the lab drops 50 lone claims. Another is wiped and refills. As it begins to mark, it reaches only the first, which has just started. Heal.
Right: the 50 stay gone on the nodes that had dropped them. A marking spares what it has not judged, and is made again only past 64 such claims."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 5) as lab:
        *rest, away, wiped = lab.nodes
        a = rest[0]
        await lab.up()
        then = (datetime.now(timezone.utc) - timedelta(hours=48)).isoformat()
        lone = await batch(
            a, [dict(kind="observe", subject=f"lone {i}", verdict="v", at=then) for i in range(50)]
        )
        for k in range(200):
            await batch(
                a,
                [
                    dict(kind="observe", subject=f"pair {k // 2} {i}", verdict="v", at=then)
                    for i in range(1000)
                ],
                k % 2,
            )
        await observe(a, "young")
        await level(lab)
        away.kill(signal.SIGTERM)
        await retain(lab, "--claims", 1, "--step", "1h", grace="1s")

        async def held():
            return [(await n.call(f"/v1/claims/{lone[0]}"))[0] for n in rest]

        async def dropped():
            return await held() == [410] * 3

        await until(dropped, 60, "harness: the drop")
        for attempt in range(5):
            wipe(wiped), wiped.start()
            while (s := await wiped.status()).get("claims", 0) < 200001:
                await asyncio.sleep(0.002)
            await asyncio.sleep(0.02 * (attempt + 1))
            wiped.process.send_signal(signal.SIGSTOP)
            split(rest, [away, wiped]), away.start()
            await asyncio.sleep(
                5.5
            )  # as if the marking took so long: it must hear a peer at the cut again before it drops
            wiped.process.send_signal(signal.SIGCONT)
            if not (await wiped.status()).get("horizon"):
                await asyncio.sleep(0.5)
                if not (await wiped.status()).get("horizon"):
                    break
            away.kill(signal.SIGTERM), split()
        else:
            raise RuntimeError("harness: the wiped node always dropped too soon")
        for _ in range(60):
            if (await wiped.status())["claims"] > 200001:
                break
            await asyncio.sleep(0.1)
        took = (await wiped.status())["claims"] - 200001
        split()
        for _ in range(100):
            need(
                (got := await held()) == [410] * 3,
                f"the wiped node took {took} expired claims, and on the nodes that had dropped one it reads {got}",
            )
            await asyncio.sleep(0.2)
    return f"the wiped node took {took} expired claims, and none came back"


run(main)
