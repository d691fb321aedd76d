"""A node that is revoked while it runs is not told, and acknowledges claims that never spread.

Steps: revoke a node through a peer, while it is cut off. Heal, wait 20 s, and publish on it.
Right: a refusal, since no peer will ever take the claim."""

import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        split([a, b], [c])
        await command(a, "revoke", "node", c.name, "--authority", lab.root / "authority.key")
        await asyncio.sleep(6)
        split()
        await asyncio.sleep(20)
        code, _ = await observe(c, "late")
        need(code >= 400, f"20 s after the heal, a publish on the revoked node got {code}")
    return f"the publish got {code}"


run(main)
