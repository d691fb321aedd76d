"""One large pending claim on a node with a slow link never gets a second copy, is sent over and over, and stops `drain` for good.

Promise: docs/protocol.md, "Second copies" (the node hands claims with one copy over by itself, and the gauge falls to 0); docs/operations.md, "Retire a machine".
Steps: three nodes. One can send 800 kbit/s, with no loss. It takes one claim of 580 KB whose parent is missing. That needs 6 s of its link.
Got: the gauge is 1 after 60 s, and a drain of 45 s more exits 3. No peer has the claim, though 10.7 MB were sent. At 1.5 Mbit/s it passes.
  With SMALL=1 RATE=400kbit, 1,000 ordinary pending claims fail likewise: the peers have under 100 each after 5.4 MB.
Right: a peer has it after about 6 s, and drain exits 0.
Cause, by reading: 7050d2f counts bytes as life only at the receiver. The sender drops a link for copies whose question is unanswered for links.MaxSilence
  (mesh/copies/peers.go, forgetClosed), however much of it is moving, and asks other peers meanwhile, which share the link. A pending claim has no other way out.
  Neither 7050d2f nor 1cc5e13 caused it; both left it.
CONTROL=1: the claim's parent is held, so it is accepted and goes along the tree. SMALL=1 sends the same bytes as 1,000 pending claims.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

RATE = os.environ.get("RATE", "800kbit")


def sh(line):
    subprocess.run(line.split(), check=True, stderr=subprocess.DEVNULL)


async def metric(node, name):
    reader, writer = await node._dial()
    writer.write(b"GET /metrics HTTP/1.0\r\n\r\n")
    text = (await reader.read()).decode()
    writer.close()
    return float(re.search(rf"^echomem_{name} (\S+)", text, re.M)[1])


async def main(scratch):
    sh("ip link set lo mtu 1500 gso_max_segs 1")
    with make(scratch, 3) as lab:
        await lab.up()
        await asyncio.sleep(2)
        statuses = await lab.statuses()
        slow = min(
            zip(lab.nodes, statuses),
            key=lambda p: (
                p[1]["children"] if isinstance(p[1]["children"], int) else len(p[1]["children"] or [])
            ),
        )[0]
        rest = [n for n in lab.nodes if n is not slow]
        sh("tc qdisc add dev lo root handle 1: htb")
        sh(f"tc class add dev lo parent 1: classid 1:1 htb rate {RATE}")
        sh("tc qdisc add dev lo parent 1:1 bfifo limit 4m")
        for n in rest:
            sh(
                f"tc filter add dev lo parent 1: protocol ip u32 match ip src {slow.host}/32 match ip dst {n.host}/32 flowid 1:1"
            )
        parent = await say(slow, kind="observe", subject="p", verdict="v")
        if not CONTROL:
            parent = parent[:-8] + "abababab"
        if os.environ.get("SMALL"):
            await batch(
                slow,
                [
                    dict(kind="derive", subject=f"s {i}", verdict="v", parents=[parent], body="x" * 380)
                    for i in range(1000)
                ],
            )
        else:
            await say(
                slow,
                kind="derive",
                subject="large",
                verdict="v",
                parents=[parent],
                body="x" * 65536,
                evidence=[{"uri": f"s3://runs/{i}/" + "x" * 8000} for i in range(64)],
            )
        began = now()
        while (lone := await metric(slow, "one_copy_claims")) and now() < began + 60:
            await asyncio.sleep(0.5)
        took = now() - began
        code, out = await cli(slow, "drain", "--timeout", "45s")
        sent = re.search(
            r"Sent (\d+)",
            subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True).stdout,
        )[1]
        figure = (
            f"the gauge is {lone:.0f} after {took:.0f} s; drain exited {code}; the peers' pools hold {[(await n.status()).get('pending') for n in rest]}; "
            f"{int(sent) // 1000} KB were sent for 580 KB; the node is {(await slow.status()).get('state')}"
        )
        need(lone == 0 and code == 0, figure)
    return figure


run(main)
