"""One node of four starts on an empty disk, behind a line of 1.2 Mbit/s. The lab has 40,000 claims, about 26 MB.
That line can carry some 15,000 of them in the 75 s that the case waits. WAIT sets another time.

Right: the node holds at least 2,000 by then, as it does with CONTROL, where the line has 4 Mbit/s.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from urllib.request import urlopen
from faults import *

WAIT = int(os.environ.get("WAIT", 75))


def narrow(host, rate):
    """What goes to a host takes a line of its own, with a queue of about a fifth of a second."""
    for step in (
        "ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1",
        "tc qdisc add dev lo root handle 1: htb default 1",
        "tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000",
        f"tc class add dev lo parent 1: classid 1:2 htb rate {rate}kbit",
        f"tc qdisc add dev lo parent 1:2 bfifo limit {rate * 25}",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip dst {host} flowid 1:2",
    ):
        subprocess.run(step.split(), check=True)


async def publish(node, thousands):
    for i in range(thousands):
        claims = [{"kind": "observe", "subject": f"{i} {j}", "verdict": "v"} for j in range(1000)]
        await batch(node, [{**claim, "body": os.urandom(400).hex()} for claim in claims])


async def need_progress(node):
    await asyncio.sleep(WAIT)
    metrics = urlopen(node.api + "/metrics", timeout=10).read().decode()
    received = float(re.search(r"^echomem_peer_received_bytes_total (\S+)", metrics, re.M)[1])
    held = (await node.status()).get("claims", 0)
    figure = f"after {WAIT} s the node has received {received / 1e6:.1f} MB, and holds {held} claims"
    need(held >= 2000, figure)
    return figure


async def main(scratch: Path) -> str:
    with make(scratch, 4) as lab:
        await lab.up()
        node = lab.nodes[-1]
        await publish(lab.nodes[0], 40)
        await lab.agree(40_000)
        wipe(node)
        narrow(node.host, 4000 if CONTROL else 1200)
        node.start()
        return await need_progress(node)


run(main)
