"""A node keeps a slow peer for minutes if its backlog is under 4,096 large claims, though a quick peer has them all

Steps: one node of three is cut off, and the others take 4,000 claims with bodies of 16 KB. One of them is behind 3 Mbit/s, and comes back in reach first.
3 s after its first claims arrive, so does the one on an unlimited link. With CONTROL the same bytes are in 40,000 claims.
Right: the node changes to the quick peer, and is ready within 60 s.
Promise: "Within 60 s of a heal, all connected peers hold the same claims and counts".
Cause (read): a pull's size is judged by its number of claims (mendClaims), and not by bytes or time. No other pull can replace one of under 4,096.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from expiring import *

CLAIMS = 40_000 if CONTROL else 4000


def shape(one, other):
    script = "qdisc add dev lo root handle 1: htb\n"
    for i, (a, b) in enumerate([(one, other), (other, one)], 1):
        script += (
            f"class add dev lo parent 1: classid 1:{i} htb rate 3000kbit quantum 65536\n"
            f"qdisc add dev lo parent 1:{i} bfifo limit 200000\n"
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip src {a} match ip dst {b} flowid 1:{i}\n"
        )
    need(subprocess.run(["tc", "-batch", "-"], input=script, text=True).returncode == 0, "harness: tc failed")


async def main(scratch: Path) -> str:
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    with make(scratch, 3) as lab:
        node, slow, quick = lab.nodes
        shape(node.host, slow.host)
        await lab.up()
        split([node], [slow, quick])
        await asyncio.sleep(12)
        for k in range(CLAIMS // 100):
            bodies = [base64.b64encode(os.urandom(48_000_000 // CLAIMS)).decode() for _ in range(100)]
            await batch(
                quick,
                [dict(kind="observe", subject=f"{k} {j}", verdict="v", body=b) for j, b in enumerate(bodies)],
                k % 5,
            )
        await asyncio.sleep(3)
        split([node], [quick])

        async def began():
            return (await node.status()).get("claims")

        await until(began, 40, "harness: the slow pull")
        await asyncio.sleep(3)
        split()
        healed = now()
        while (status := await node.status()).get("claims") != CLAIMS and now() - healed < 70:
            await asyncio.sleep(1)
        figure = f"{now() - healed:.0f} s after all links were back, the node has {status['claims']} of {CLAIMS} claims, and is {status['state']}"
        need(now() - healed < 60, figure)
    return figure


run(main)
