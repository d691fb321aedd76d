"""Text that several claims shared stays in a dictionary after they have expired.

Right: no dictionary of that time is left, as with CONTROL, where one of the claims is withheld.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        claims = [
            dict(kind="observe", subject=f"report {i}", verdict="v", body=f"a line of report {i}\n" * 40)
            for i in range(1000)
        ]
        for claim in claims[1::50]:
            claim.update(body="correct horse battery staple", at=stamp(7200))
        ids = await batch(node, claims)

        def dictionaries():
            return set((node.dir / "data/log").glob("*.dictionary"))

        async def packed():
            return dictionaries()

        await until(packed, 30, "harness: a dictionary")
        before = dictionaries()
        if CONTROL:
            await authority(lab, node, "withhold", ids[1])
        await short_policy(lab, at_least="1h")
        await until(lambda: passed([node], utc(7000)), 30, "harness: the drop")
        await asyncio.sleep(10)
        figure = (
            f"{len(before & dictionaries())} dictionaries that were made from the expired claims are left"
        )
        need(not before & dictionaries(), figure)
    return figure


run(main)
