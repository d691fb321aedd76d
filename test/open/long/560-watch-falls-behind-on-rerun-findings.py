"""Once a few findings have been observed many times with runs, a watch cannot keep up with the lab, and a new escalation waits for minutes.

Promise: F6 (an event is delayed by at most 160 ms), F2, B13 (80,000 claims a minute), C7 (a count takes no walk).
Steps: fuzzers meet the same 40 known crashes again and again, each job with its own `run`: 400,000 claims, which is 5 minutes at the
brief's rate. A watch with min_count=2&from=now opens. The same traffic goes on at 1,333 a second for 15 s. Then two agents observe a new crash.
Got: its event has not come 60 s later, though the node is idle but for the watch, is ready, and takes every publish.
Right: within a second or so, as without the runs.
Cause: internal/store/query/watch.go, follow, needs the finding's dossier for every claim of a finding with a run or a retraction. dossier.go keeps
64 MiB of dossiers (mostDossierBytes, about 300,000 such claims in all) and drops them at random, so most claims load and reckon their whole finding again.
CONTROL=1 leaves the runs out.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

CRASHES, EARLIER, RATE, SECONDS = 40, int(os.environ.get("EARLIER", 400_000)), 1333, 15


def claims(first, n):
    return json.dumps(
        dict(
            claims=[
                dict(
                    kind="observe",
                    subject=f"crash {k % CRASHES}",
                    verdict="reproduced",
                    run=None if CONTROL else f"job-{k}",
                )
                for k in range(first, first + n)
            ]
        )
    ).encode()


async def send(node, data, agent):
    for _ in range(200):
        if (await raw(node, "/v1/claims/batch", data, agent, keep=False))[0] == 200:
            return
        await asyncio.sleep(0.2)
    raise Short("harness: a batch was refused")


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        n = lab.nodes[0]

        async def fill(agent):
            for first in range(agent * 1000, EARLIER, 4000):
                await send(n, claims(first, 1000), agent + 1)

        await asyncio.gather(*map(fill, range(4)))

        async def paged():
            async for event in n.events("/v1/watch?min_count=2&from=now"):
                if event["subject"] == "new crash":
                    return now()

        watch = asyncio.create_task(paged())
        await asyncio.sleep(1)
        began = now()
        for tick in range(SECONDS * 10):
            await send(n, claims(EARLIER + tick * RATE // 10, RATE // 10), tick % 4 + 1)
            await asyncio.sleep(max(0, began + (tick + 1) / 10 - now()))
        for agent in 1, 2:
            await observe(n, "new crash", agent)
        stored, cpu = now(), n.cpu_seconds()
        try:
            delay = await asyncio.wait_for(watch, 60) - stored
        except asyncio.TimeoutError:
            raise Short(
                f"no event 60 s after the count reached 2; the node spent {n.cpu_seconds() - cpu:.0f} s of CPU meanwhile"
            )
        figure = f"the event came {max(delay, 0):.2f} s after the count reached 2"
        need(delay < 3, figure)
        return figure


run(main)
