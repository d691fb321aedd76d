"""A machine that is carried to another zone without a drain has both copies of a 201 there, and the claim goes with that zone.

Right: the publish gets 202, or the other zones have the claim, as with CONTROL, where the split heals before the zone is lost.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        mover, holder, *rest = lab.nodes
        for node, zone in zip(lab.nodes, ["east", "west", "east", "north", "north"]):
            setting(node, "zone", zone)
        await lab.up()
        await step(mover, "zones", "require", "--authority", lab.root / "authority.key")
        split([mover, holder], rest)
        await covering(rest, 3)
        code, claim = await observe(mover, "before the move")
        if code != 201:
            return f"the publish gets {code}"
        mover.kill(signal.SIGTERM)
        setting(mover, "zone", "west")
        await serving(mover)
        if CONTROL:
            split()
            await level(lab)
        wipe(mover), wipe(holder)
        code, _ = await rest[0].call(f"/v1/claims/{claim['id']}?stale=true")
        figure = f"the other zones answer {code} for a claim that got 201"
        need(code == 200, figure)
    return figure


run(main)
