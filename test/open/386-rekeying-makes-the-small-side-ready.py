"""Rekeying the far side of a split makes the small side ready at 1 of 3, with a count of 1 where the lab has 3.

Promise: a node under 45% of the roster refuses reads; "the node stays on the roster meanwhile" (Rekey a node).
Steps: one node of three is cut off, and refuses reads. The other two are rekeyed through it, which 516b7fb allows.
Got: it turns ready, and answers. The reply does say 1 of 3.
Right: 503.
Cause: as in rekeyed-peers-leave-a-wiped-node-ready-and-empty.py.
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
        await observe(a, "s")
        await level(lab)
        split([a], [b, c])
        await asyncio.sleep(3)
        await observe(b, "s"), await observe(c, "s")

        async def refuses():
            return (await a.call("/v1/findings"))[0] == 503

        await until(refuses, 40, "harness: the small side refuses reads")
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
        if await ready(a, 20):
            s = await a.status()
            need(
                False,
                f"ready at {s['connected']} of {s['roster']}, and answers {await counts(a, 's')} where the lab has 3",
            )
    return "it goes on refusing reads"


run(main)
