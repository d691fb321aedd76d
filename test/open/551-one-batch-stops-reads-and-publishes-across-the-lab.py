"""One agent's single batch, within all of its limits, makes other nodes refuse reads and other agents' publishes.

Promises: H25 (an agent may publish a burst of 2 GiB, and its neighbours are not refused), H23 (an agent can always have its share),
G14 (reads are not refused needlessly).
Steps: 11 healthy nodes, each able to send 300 Mbit/s, which is above the 28 MB/s that operations.md says to plan for. The lab is nearly idle.
One agent posts one batch of 1,000 claims, 124 MiB in all, which is a sixteenth of its burst. RATE=1gbit shows it too, for less long.
Got: the batch gets 200. For over 30 s, agents on other nodes that publish 5 small claims a second get 429, and several nodes
are catching_up and answer reads with 503, for up to 20 s. The agent itself is never refused.
Right: the other agents get 201 and 200 throughout; it is the large publisher that is slowed or refused.
Cause: internal/api/allowance.go lets an agent put 2 GiB into the tree as fast as loopback carries it, and the root must send ten times that.
Marks queue behind those claims on each tree link (mesh/spread), so watermarks age past 4.75 s. mesh/spread/throttle.go then refuses a share
of all publishes, whoever caused the lag, and only after the batch has been taken.
Since internal/publish/pieces.go slows the batch, it shows only in some runs, and far less.
CONTROL=1 posts 1,000 small claims.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

RATE = os.environ.get("RATE", "300mbit")


def sh(line):
    subprocess.run(line.split(), check=True, stderr=subprocess.DEVNULL)


async def main(scratch):
    with make(scratch, 11) as lab:
        sh("tc qdisc add dev lo root handle 1: htb")
        for i, node in enumerate(lab.nodes, 1):
            sh(f"tc class add dev lo parent 1: classid 1:{i} htb rate {RATE} burst 256k cburst 256k")
            sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip src {node.host}/32 flowid 1:{i}")
        await lab.up()
        await asyncio.sleep(4)
        a, b, c = [n for n, s in zip(lab.nodes, await lab.statuses()) if not s["children"]][:3]
        text = (
            {}
            if CONTROL
            else dict(body="x" * 65536, evidence=[{"uri": f"s3://runs/{i}/" + "x" * 8000} for i in range(8)])
        )
        data = json.dumps(
            {
                "claims": [
                    dict(kind="observe", subject=f"crash {i}", verdict="exploitable", **text)
                    for i in range(1000)
                ]
            }
        ).encode()
        end, refusing, reads = now() + 45, set(), defaultdict(int)

        async def read():
            while now() < end:
                for node in lab.nodes:
                    code, _ = await node.call("/v1/ids?limit=1", agent=3)
                    reads[code] += 1
                    refusing.update([node.name] * (code == 503))
                await asyncio.sleep(0.5)

        (code, _, _), (one, _, _), (two, _, _), _ = await asyncio.gather(
            raw(a, "/v1/claims/batch", data, keep=False), probe(b, 45, rate=5), probe(c, 45, rate=5), read()
        )
        refused = one.get(429, 0) + two.get(429, 0)
        figure = (
            f"one batch of {len(data) >> 20} MiB gave {code}; agents on other nodes had {refused} of 450 publishes refused, "
            f"and {len(refusing)} of 11 nodes refused {reads[503]} reads"
        )
        need(not refusing and refused <= 5, figure)
        return figure


run(main)
