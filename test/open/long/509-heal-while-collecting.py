"""160 nodes on two cores heal a split of 50 s in which both sides collected. They must agree within 60 s. ALL=1 is the control, with no policy."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 160) as lab:
        await lab.up(120)
        if "ALL" not in os.environ:
            await retain(lab, "--claims", 10000, "--at-least", "5s", "--step", "1s")
        await level(lab)
        sides, began, tasks = (lab.nodes[:80], lab.nodes[80:]), now(), []
        split(*sides)

        async def send(k):  # two fifths of the claims have a second witness on their side
            claims = [
                dict(
                    kind="observe",
                    subject=f"{k // 4} {k % 2} {j}" if j < 20 else f"{k} lone {j}",
                    verdict="v",
                )
                for j in range(50)
            ]
            return (await random.choice(sides[k % 2]).call("/v1/claims/batch", {"claims": claims}, k % 5))[
                0
            ] == 200

        for k in range(1333):
            await asyncio.sleep(max(0, began + k * 50 / 1333 - now()))
            tasks.append(asyncio.create_task(send(k)))
        taken = 50 * sum(await asyncio.gather(*tasks))
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
        for node in lab.nodes:
            subprocess.run(
                ["taskset", "-a", "-p", "-c", cores, str(node.process.pid)], stdout=subprocess.DEVNULL
            )
        split()
        healed, refusing, least = now(), 0, 160
        while True:
            await asyncio.sleep(3)
            seen = await lab.statuses()
            refusing, least = (
                max(refusing, sum(s.get("state") != "ready" for s in seen)),
                min(least, *(s.get("connected", 0) for s in seen)),
            )
            digests = len({s.get("digest") for s in seen})
            figure = f"{taken} claims; {digests} digests {now() - healed:.0f} s after the heal; up to {refusing} nodes refused reads, and connected fell to {least}"
            need(now() - healed <= 60 or digests == 1 and now() - healed < 64, figure)
            if digests == 1:
                return figure


run(main)
