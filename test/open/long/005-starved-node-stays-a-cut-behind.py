"""A node that is short of processor, and restarts a cut behind, must be ready within 60 s although the lab goes on cutting.

Steps: five nodes keep 300,000 old claims and take new ones, with a step of 1 s and a grace of 2 s. One is stopped over a cut, and then runs for SHARE (0.1) of the time.
This stands in for long seeds 7111 and 7113, whose cause is unknown. The guess that it tests: each new cut cancels the laggard's marking."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    share = float(os.environ.get("SHARE", 0.1))
    with make(scratch, 5) as lab:
        a, slow = lab.nodes[0], lab.nodes[4]
        await lab.up()
        then = (datetime.now(timezone.utc) - timedelta(hours=48)).isoformat()
        for k in range(300):
            await batch(
                a,
                [
                    dict(kind="observe", subject=f"pair {k // 2} {i}", verdict="v", at=then)
                    for i in range(1000)
                ],
                k % 2,
            )
        await retain(lab, "--claims", 1, "--at-least", "2s", "--step", "1s", grace="2s")
        horizons = set()

        async def load():
            while True:  # a quiet lab cuts at every step, after its rest
                await batch(
                    a,
                    [dict(kind="observe", subject=f"new {random.random()}", verdict="v") for _ in range(200)],
                )
                horizons.add((await a.status())["horizon"])
                await asyncio.sleep(3)

        async def starve():
            while True:
                slow.process.send_signal(signal.SIGSTOP), await asyncio.sleep(0.2 * (1 - share))
                slow.process.send_signal(signal.SIGCONT), await asyncio.sleep(0.2 * share)

        async def moved():
            return len(horizons) >= 3

        slow.kill(signal.SIGTERM)
        loading = asyncio.create_task(load())
        await until(moved, 120, "harness: two cuts")
        slow.start()
        began, starving = now(), asyncio.create_task(starve())
        caught_up = await ready(slow, 60)
        starving.cancel(), loading.cancel(), slow.process.send_signal(signal.SIGCONT)
        figure = f"after {now() - began:.0f} s and {len(horizons) - 3} more cuts it is {(await slow.status()).get('state')}"
        need(caught_up, figure)
    return figure


run(main)
