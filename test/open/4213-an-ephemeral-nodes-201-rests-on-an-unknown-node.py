"""An ephemeral node's 201 still takes an unknown new node for its second copy, so after one lost disk a full answer lacks it.

Steps: as 4038, but an ephemeral node's agent publishes. A machine is enrolled in a lab of three, and first starts in a split, beside one
founder and the ephemeral node. That gives 201, and vanishes. The founder is lost, and is installed again where the others can reach it.
Right: the publish gets 202, or no answer at full `connected` lacks the claim.
Promise: at full `connected` even a 404 reflects every `stored` that was given anywhere before `synced_at`.
Cause: Request.gains (internal/mesh/copies/ephemeral.go) refuses a Joining node only as the first holder. The second needs only Apart,
and Placement.Confirms is not asked. CONTROL lets the new node join before the split.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        founder, *rest = lab.nodes
        shutil.copytree(founder.dir, scratch / "bundle")
        await lab.up()
        spot = await enrol(lab, rest[0], "spot", "127.0.1.20", 7600, "--ephemeral")
        await lab.up()
        new = await enrol(lab, rest[0], "new", "127.0.1.9", 7500)
        await asyncio.sleep(1)
        if CONTROL:
            new.start()
            await covering(lab.nodes, 4)
        split([founder, new, spot], rest)
        await covering(rest, 2)
        await serving(new)
        code, request, end = 0, {"default_at": datetime.now(timezone.utc).isoformat()}, now() + 20
        while code != 201 and now() < end:
            code, reply = await observe(spot, "on the ephemeral node", **request)
            await asyncio.sleep(0.3)
        if code != 201:
            return f"it gives {code}"
        acknowledged = time.time()
        founder.kill(), spot.kill()
        shutil.rmtree(founder.dir)
        shutil.copytree(scratch / "bundle", founder.dir)
        await asyncio.sleep(8)  # until its links have gone, with what they held
        split([new, spot], [founder, *rest])
        founder.start()
        await ready(founder, 30)
        end = now() + 10
        while now() < end:
            code, connected, roster, synced, _ = await look(rest[0], f"/v1/claims/{reply['id']}")
            need(
                code != 404 or connected < roster or synced <= acknowledged,
                f"404 at {connected}/{roster} for a claim that got 201, with one disk lost",
            )
            await asyncio.sleep(0.2)
    return "no answer at full coverage lacked it"


run(main)
