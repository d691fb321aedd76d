"""A node of 1a5a7f9 that is killed, and comes back upgraded at a new address, is not covered while its old address is silent.

Promise: a node may change its address after a crash, and in a new container on the same volume.
Steps: one node of three is killed. Its address drops all packets. It starts as this program, with another `peer`.
Got: "2 of 3" until it is run with --moved. Right: "3 of 3".
CONTROL=1: the node is stopped cleanly.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
os.environ.setdefault("RELEASED", "1a5a7f9")
from faults import *


async def main(scratch):
    with Lab(
        scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=released(scratch) / "echomem"
    ) as lab:
        await lab.up()
        node, peer, _ = lab.nodes
        await asyncio.sleep(3)
        node.kill(signal.SIGTERM if CONTROL else signal.SIGKILL)
        rule = f"table inet gone {{ chain i {{ type filter hook input priority 0; ip daddr {node.host} drop; }}; }}"
        subprocess.run(["nft", rule], check=True)
        settings = node.dir / "settings.toml"
        settings.write_text(settings.read_text().replace(node.host, "127.0.1.9"))
        node.binary = build(scratch)
        node.start()
        await asyncio.sleep(20)
        connected = (await peer.status())["connected"]
        need(connected == 3, f"a peer covers {connected} of 3")
    return "the node is covered at its new address"


run(main)
