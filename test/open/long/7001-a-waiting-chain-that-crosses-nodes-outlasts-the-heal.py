"""A chain of relays that waited through a split is released one link at a time, each after a trip between nodes. A few thousand links outlast the 60 s, on idle cores.

Steps: nine nodes in three zones. One is cut off, and its agent observes. Agents on the other eight hear the id outside echomem, and relay it from one to the
next, DEPTH times. Each relay gets 202 `pending`. The split heals, and nothing more is published. CONTROL has one node's agents make the whole chain.
From the heal on, what the zones send each other takes DELAY_MS, if that is set. An empty ZONES makes a lab without any.
Right: within 60 s all nodes hold the whole chain, and its last relay counts 1.
Promise: the fifth, for the brief's "chains thousands of hops deep" and "orphans under partition" together. The claims would fit through the network in a second.
Cause: a pending claim is only on its node and one keeper, and pulls bring only accepted claims. So no node holds two links in a row, but by chance. A small lab
with no zones hides this, since its two roots are every node's keepers.
"""

import fcntl
import os
import struct
import sys
from contextlib import suppress

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

DEPTH, NODES, DELAY_MS, WATCH = (
    int(os.environ.get(*pair)) for pair in (("DEPTH", 8000), ("NODES", 9), ("DELAY_MS", 0), ("WATCH", 60))
)
ZONES = os.environ.get("ZONES", "a,b,c")
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def delay_between_zones():
    """Routes what the hosts send each other through a TUN device. Nodes are dealt out to the zones in turn."""
    tun, loop = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK), asyncio.get_running_loop()
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH22x", b"wan", TUN_WITHOUT_HEADER))
    for name in "route_localnet", "accept_local":
        Path(f"/proc/sys/net/ipv4/conf/wan/{name}").write_text("1")
    subprocess.run(
        """ip link set wan mtu 65000 up && ip route add 127.0.1.0/24 dev wan table 100 && ip rule add pref 20 lookup local &&
        ip rule add pref 10 from 127.0.1.0/24 to 127.0.1.0/24 iif lo lookup 100 && ip rule del pref 0""",
        shell=True,
        check=True,
    )

    def forward():
        with suppress(BlockingIOError):
            while packet := os.read(tun, 1 << 16):
                if packet[0] >> 4 == 4:
                    loop.call_later(
                        DELAY_MS / 1000 * bool((packet[15] - packet[19]) % 3), os.write, tun, packet
                    )

    loop.add_reader(tun, forward)


async def main(scratch: Path) -> str:
    rng = random.Random(SEED)
    with make(scratch, NODES, *["--zones", ZONES] * bool(ZONES)) as lab:
        await lab.up(180)
        far, *near = lab.nodes
        split([far], near)
        last = await say(far, kind="observe", subject="rumour", verdict="exploitable")
        await asyncio.sleep(8)
        for _ in range(DEPTH):
            last = await say(
                near[0] if CONTROL else rng.choice(near), rng.randrange(5), kind="relay", parents=[last]
            )
        if DELAY_MS:
            delay_between_zones()
        split()
        began, cpu = now(), sum(n.cpu_seconds() for n in lab.nodes)
        while True:
            statuses = await lab.statuses()
            held = min(s.get("claims", 0) for s in statuses)
            if held == DEPTH + 1 or now() > began + WATCH:
                break
            await asyncio.sleep(1)
        took, cpu = now() - began, sum(n.cpu_seconds() for n in lab.nodes) - cpu
        figure = f"{took:.0f} s after the heal, all nodes hold {held} of {DEPTH + 1} claims; they have used {cpu / took / NODES:.1%} of a core each"
        need(held == DEPTH + 1 and took <= 60, figure)
        need((await far.get(f"/v1/claims/{last}"))["count"] == 1, "the last relay does not count 1")
    return figure


run(main)
