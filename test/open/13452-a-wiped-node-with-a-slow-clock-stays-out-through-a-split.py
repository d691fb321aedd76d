"""A wiped node whose clock is 3 s slow stays out for the whole of a split that begins during its refill, and so its half of the lab stops reading.

Steps: as 13102, with a slow clock in place of a fast one. CONTROL gives the node a right clock.
Right: both nodes answer reads once the pull has ended. On a crowded machine they did in 0 of 9 runs, against 2 of 2 just before 5e7f0a5a, and 6 of 10 with 0.6.0, which has 9803.
Promise: docs/guarantees.md, "Reads go on ... on both sides of an even split".
Cause: 5e7f0a5a. mesh/coverage/majority.go:MajorityMoment inherits nothing from a peer whose clock is over a second ahead. Why 0.6.0 often needs no such rule here was not traced.
No small fix is seen: the node cannot tell this from 13101.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from wrong_clock import *


async def main(scratch: Path) -> str:
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500".split(), check=True)
    with make(scratch, 4) as lab:
        a, b, *rest = lab.nodes
        await lab.up()
        for _ in range(8):
            await batch(
                b,
                [
                    dict(
                        kind="observe",
                        subject=f"noise {random.random()}",
                        verdict="v",
                        body=base64.b64encode(os.urandom(6000)).decode(),
                    )
                    for _ in range(200)
                ],
                4,
            )
        await level(lab)
        await asyncio.sleep(5)
        wipe(a)
        split([a], rest)
        steps = [
            "qdisc add dev lo root handle 1: htb",
            "class add dev lo parent 1: classid 1:1 htb rate 4mbit quantum 1500",
            "qdisc add dev lo parent 1:1 pfifo limit 60",
            f"filter add dev lo parent 1: u32 match ip src {b.host} match ip dst {a.host} flowid 1:1",
        ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(steps) + "\n", text=True, check=True)
        start_fast(a, 0 if CONTROL else -3)

        async def holds(claims):
            return (await a.status()).get("claims", 0) >= claims

        await until(lambda: holds(1), 40, "harness: the pull's start")
        await asyncio.sleep(2)
        need(not await holds(1200), "harness: the pull is too quick")
        split([a, b], rest)
        await until(lambda: holds(1600), 90, "harness: the pull's end")
        await ready(a, 30)
        states = [(await node.status()).get("state") for node in (a, b)]
        figure = f"after the refill, the wiped node and its peer are {states}"
        need(states == ["ready", "ready"], figure)
    return figure


run(main)
