"""A void misses a claim that is published during its span, after it was signed, and dated before that span.

Right: the count is 0, as it is with CONTROL, where the claim is published before the void is signed.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]

        def at(minutes):
            return (datetime.now(timezone.utc) + timedelta(minutes=minutes)).isoformat()

        if CONTROL:
            _, claim = await observe(node, "png", 1, at=at(-30))
        await command(
            node,
            "void",
            "agent",
            node.agents[1]["name"],
            "--since",
            at(-10),
            "--until",
            at(5),
            "--authority",
            lab.root / "authority.key",
        )
        if not CONTROL:
            _, claim = await observe(node, "png", 1, at=at(-30))
        found = (await node.get("/v1/findings/" + claim["finding"]))["count"]
        figure = f"count is {found}"
        need(found == 0, figure)
    return figure


run(main)
