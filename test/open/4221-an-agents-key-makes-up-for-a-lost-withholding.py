"""A node that knows that it has lost a record shows withheld text again once any other record comes, such as a new agent's key file.

Steps: as 3615. A claim is withheld. One node stops, and loses records/learned. An agent is enrolled for it meanwhile, and the key
file is put in its folder. It starts cut off, and an agent reads the claim with stale=true.
Right: the text is not shown.
Promise: `withhold` stops "every node from showing a claim's body and evidence", and cannot be undone.
Cause: CheckRecords and Mesh.lacksRecords compare only how many records there are. CONTROL leaves the new agent out.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *

SECRET = "password-4f1c9a"


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        (node, *rest), authority = lab.nodes, ("--authority", lab.root / "authority.key")
        claim = await stored(node, "s", body=SECRET)
        await step(node, "withhold", claim, *authority)
        await level(lab)
        node.kill(signal.SIGTERM)
        (node.dir / "records" / "learned").unlink()
        if not CONTROL:
            await step(rest[0], "enrol", "agent", "reviewer", "--node", node.name, *authority)
        split([node], rest)
        await serving(node)
        for _ in range(20):
            await asyncio.sleep(0.2)
            code, reply = await node.call(f"/v1/claims/{claim}?stale=true")
            need(SECRET not in json.dumps(reply), f"an agent got {code} and the withheld body")
    return f"a read gets {code}"


run(main)
