"""Where only a child can open the link to its uplink, a backlog climbs it half a minute late, or never.

Promise: G1 and G2 (nodes joined by any path of links that carry traffic both ways agree within 60 s, one-way splits included).
Steps:   seven nodes, four of them dead. Of the other three, C can dial B and B can dial A, as through a firewall or NAT; every
         connection carries traffic both ways. C took 200 claims while it was cut off. C's link returns.
Got:     B has the claims at once. A never gets them, though its tree link to B is up all the time. (With all nodes alive and
         ready, each such hop waits for an audit: over 70 s along a chain of six.)
Right:   one digest on all three within 60 s.
Cause:   a backlog is left out of a tree link (internal/mesh/spread/tail.go skip), and the neighbour has to dial a repair link of
         its own to pull it (protocol/machine.go levelLinks). It cannot ask over the link that it has. The child opens one only
         in every second audit, 30 s apart (repair/rounds.go audit), and not at all while it is not ready, since keepSeeking
         passes over an uplink that it is level with.
CONTROL=1 lets A dial B too.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def rank(node):
    enrolment = base64.b64decode(json.loads((node.dir / "node.key").read_text())["enrolment"])
    return hashlib.sha256(b"echomem rank 1\n" + enrolment[-96:-64]).digest()


def allow(*dials):
    """Only these (caller, called) pairs can open connections, which then work both ways."""
    rules = "".join(
        f"ip saddr {a.host} ip daddr {b.host} accept\nip saddr {b.host} ip daddr {a.host} tcp flags & (syn|ack) != syn accept\n"
        for a, b in dials
    )
    subprocess.run(
        ["nft", "-f", "-"],
        check=True,
        text=True,
        input="table inet s\ndelete table inet s\ntable inet s {\nchain i {\n"
        f"type filter hook input priority 0\n{rules}ip saddr 127.0.1.0/24 ip daddr 127.0.1.0/24 drop\n}}\n}}\n",
    )


async def main(scratch):
    with make(scratch, 7) as lab:
        await lab.up()
        await observe(lab.nodes[0], "an earlier claim")
        await lab.agree(1)
        a, b, c, *dead = sorted(lab.nodes, key=rank)
        for node in dead:
            node.kill()
        both = [(a, b)] * CONTROL
        allow((b, a), *both)
        await asyncio.sleep(20)
        await batch(c, [dict(kind="observe", subject=f"crash {j}", verdict="v") for j in range(200)])
        allow((b, a), (c, b), *both)

        async def held():
            return [(await n.status()).get("claims") for n in (a, b, c)]

        async def agreed():
            return await held() == [201] * 3

        try:
            return f"all hold the 201 claims {await until(agreed, 90, ''):.0f} s after the heal"
        except Short:
            raise Short(f"90 s after the heal A, B and C hold {await held()} of 201 claims")


run(main)
