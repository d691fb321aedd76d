"""Two sites that share one link take over a minute to heal, though the link carries all that they lack in seconds.

Steps: 40 nodes in two zones, joined by 50 Mbit/s each way. Split them, let each side take 36,000 claims, and heal.
The link carries those once in under 3 s.
Right: one digest within 60 s.
Promise: "Within 60 s of a heal, all connected peers hold the same claims and counts. ... The missing claims must fit through the
network, the processors and the disk in that time" (docs/guarantees.md).
Cause: internal/mesh/repair. Every node pulls across the link (a limit that protocol.md names), so every pull is starved (pace.go, isStarved). rivals.go (replaces) then
drops it for another peer behind the same link, with all that was on its way, and the new pull lists the same ids again before a block comes.
CONTROL=1 leaves the link unlimited.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

NODES, MBIT, CLAIMS = (
    int(os.environ.get("NODES", 40)),
    int(os.environ.get("MBIT", 50)),
    int(os.environ.get("CLAIMS", 36000)),
)


def shape(mbit):
    script = "qdisc add dev lo root handle 1: htb\n"
    for a, b in (1, 2), (2, 1):
        script += (
            f"class add dev lo parent 1: classid 1:{a} htb rate {mbit}mbit quantum 65536\n"
            f"qdisc add dev lo parent 1:{a} bfifo limit {mbit * 12500}\n"  # 100 ms
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip src 127.0.{a}.0/24 match ip dst 127.0.{b}.0/24 flowid 1:{a}\n"
        )
    need(subprocess.run(["tc", "-batch", "-"], input=script, text=True).returncode == 0, "harness: tc failed")


def crossed():
    """MB that have crossed the link, in the busier direction."""
    return (
        max(
            map(
                int,
                re.findall(
                    r"Sent (\d+)", subprocess.check_output("tc -s class show dev lo".split(), text=True)
                ),
            )
        )
        / 1e6
    )


async def main(scratch):
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    hosts = ",".join(f"127.0.{1 + i % 2}.{1 + i // 2}" for i in range(NODES))
    with Lab(scratch, NODES, "--hosts", hosts, "--zones", "a,b") as lab:
        shape(5000 if CONTROL else MBIT)
        await lab.up()
        sides = lab.nodes[::2], lab.nodes[1::2]
        split(*sides)
        await asyncio.sleep(7)

        async def publish(side):
            for k in range(CLAIMS // 100):
                body = lambda: base64.b64encode(os.urandom(250)).decode()
                claims = [
                    dict(kind="observe", subject=f"{side[0].name} {k} {j}", verdict="v", body=body())
                    for j in range(100)
                ]
                await batch(random.choice(side), claims, k % 5)

        await asyncio.gather(*map(publish, sides))

        async def spread():
            return all(s.get("claims") == CLAIMS for s in await lab.statuses())

        await until(spread, 60, "harness: each side's own claims")
        before, used = crossed(), sum(n.cpu_seconds() for n in lab.nodes)
        split()
        healed = now()
        while True:
            await asyncio.sleep(2)
            seen = await lab.statuses()
            took, digests = now() - healed, len({s.get("digest") for s in seen})
            got = sum(s.get("claims", CLAIMS) - CLAIMS for s in seen) / NODES / CLAIMS
            busy = (sum(n.cpu_seconds() for n in lab.nodes) - used) / took
            figure = f"{digests} digests {took:.0f} s after the heal; the nodes have {got:.0%} of what they lacked, {crossed() - before:.0f} MB have crossed, and {busy:.1f} cores were in use"
            need(digests == 1 or took < 60, figure)
            if digests == 1:
                return figure


run(main)
