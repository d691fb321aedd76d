"""A retired node that is left running still takes its agents' claims, and they count across the lab.

Steps: one of three nodes is retired, and one of its agents then observes.
Got: 201 or 202.
Right: a refusal.
Cause: a retired node stays admitted so that it can hand over, and its API does not look at the retirement.
CONTROL=1: the node is revoked instead, and then stopped.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, _ = lab.nodes
        await command(
            b,
            *(["revoke", "node"] if CONTROL else ["retire"]),
            a.name,
            "--authority",
            lab.root / "authority.key",
        )
        await asyncio.sleep(3)
        if CONTROL:
            a.kill()
        try:
            code = (await observe(a, "s"))[0]
        except DOWN:
            code = "down"
        need(code not in (201, 202), f"the retired node's publish got {code}")
    return f"the publish got {code}"


run(main)
