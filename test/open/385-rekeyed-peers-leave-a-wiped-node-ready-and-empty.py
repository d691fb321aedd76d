"""While its peers wait for their new bundles, a wiped node is ready at 1 of 3, and answers 200 from an empty store.

Promise: a node under 45% of the roster refuses reads, and one with an empty disk is ready only once it has refilled (O11, O12).
Steps: three nodes hold 1,000 claims. Two are rekeyed with one command and stopped, as in "Rekey a node". The third loses data/ and starts.
Got: ready, with 0 of 1,000 claims.
Right: it waits for a peer.
Cause: cluster/bundle.go signs a rekeyed node's address as `joining`, and coverage/verdict.go leaves joining nodes out of every fraction, though these hold the store. b2a064e is incomplete (before it they left the roster).
CONTROL=1: nobody is rekeyed.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        await batch(a, [dict(kind="observe", subject=f"s {i}", verdict="v") for i in range(1000)])
        await lab.agree(1000)
        if not CONTROL:
            (scratch / "m.txt").write_text(
                "".join(
                    f"{n.name} {n.host}:{urlsplit(n.api).port + 1} {' '.join(x['name'] for x in n.agents)}\n"
                    for n in (b, c)
                )
            )
            await command(
                a,
                "enrol",
                "node",
                "--members",
                scratch / "m.txt",
                "--replace",
                "--out",
                scratch / "new",
                "--authority",
                lab.root / "authority.key",
            )
        b.kill(signal.SIGTERM), c.kill(signal.SIGTERM)
        wipe(a)
        a.start()
        if await ready(a, 20):
            s = await a.status()
            code, _ = await a.call("/v1/findings")
            need(
                False,
                f"the wiped node is ready at {s['connected']} of {s['roster']} with {s['claims']} of 1000 claims, and a read gets {code}",
            )
    return "the wiped node waits for its peers"


run(main)
