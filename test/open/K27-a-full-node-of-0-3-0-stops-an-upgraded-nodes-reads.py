"""While a full node of 0.3.0 has forced a drop, an upgraded node does not follow it, and refuses reads.

Steps: upgrade one node of three. Fill the disk of another, and set a policy with an hour's grace. CONTROL fills no disk.
Right: the upgraded node answers reads.
Cause: 0.3.0 cuts at once if a disk is full. This release follows no cut in its grace, and nodes at different cuts do not cover each other.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


async def main(scratch: Path) -> str:
    with Lab(scratch, 3, binary=previous_release(scratch)) as lab, small_disk(lab.nodes[0]) as fill:
        _, old, upgraded = lab.nodes
        await lab.up()
        await noise(old, 100, at=stamp(48 * 3600))
        await noise(old, 20)
        await level(lab)
        upgraded.kill(signal.SIGTERM)
        upgraded.binary = build(scratch)
        await lab.up()
        if not CONTROL:
            await fill()
        await short_policy(lab, at_least="24h", grace="1h", through=old)
        await asyncio.sleep(15)
        held = [status.get("claims") for status in await lab.statuses()]
        answer = await first_answer([upgraded], "/v1/findings", 8)
        need(answer, f"the nodes hold {held} claims, and the last, which is upgraded, refuses reads")
    return "the upgraded node answers"


run(main)
