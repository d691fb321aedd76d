"""A new node that has reached nobody acknowledges a claim, and the others then give 404 for it at full coverage.

Promise: api.md, "What an answer covers": at full `connected` an answer reflects every `stored` and `local` given anywhere before `synced_at`.
Steps: two founders. A third node is enrolled, and starts for the first time while it is cut off. Its agent publishes. 6 s later a founder is asked.
Got: 202 `local`, and then 404 at "2 of 2".
Right: the publish is refused, or the founder does not claim to cover everyone.
Cause: a node is on the roster only from its first address, which nobody has heard. It takes publishes before that.
CONTROL=1: it is not cut off.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 2) as lab:
        await lab.up()
        a = lab.nodes[0]
        out = await command(
            a,
            "enrol",
            "node",
            "rack3",
            "--peer",
            "127.0.1.3:7507",
            "--agents",
            "fuzz-3",
            "--json",
            "--authority",
            lab.root / "authority.key",
        )
        new = Node(lab.binary, lab.root, json.loads(out.splitlines()[0])["nodes"][0])
        if not CONTROL:
            split(lab.nodes[:2], [new])
        lab.nodes.append(new)
        new.start()
        await until(new.status, 20, "harness: the new node's API")
        await asyncio.sleep(2)
        code, claim = await observe(new, "s")
        if code not in (201, 202):
            return f"the publish got {code}"
        await asyncio.sleep(6)
        read, status = (await a.call(f"/v1/claims/{claim['id']}"))[0], await a.status()
        figure = f"the publish got {code}; 6 s later a founder gives {read} at {status['connected']} of {status['roster']}"
        need(read == 200 or status["connected"] < status["roster"], figure)
        return figure


run(main)
