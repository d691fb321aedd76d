"""A wiped node whose clock is merely fast stays out for the whole of a split that begins during its refill, and so its half of the lab stops reading. 0.6.0 admits it.

Steps: four nodes. A is wiped, and starts with a clock that is a minute fast. It pulls from B over a narrow line. Meanwhile the lab splits evenly, with A and B together. CONTROL gives A a right clock.
Right: A and B answer reads once the pull has ended. It began while B held every log.
Promise: docs/guarantees.md, "Reads go on ... on both sides of an even split".
Cause: mesh/protocol/host.go:Opened takes A for a sign that B has frozen. A pull has a new link and one heartbeat, so coverage.go:AgesFrom leaves it only B's own watermark.
Nor does the rule of 9803 make up for that, since majority.go:MajorityMoment adds the minute to the age.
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
        start_fast(a, 0 if CONTROL else 60)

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
