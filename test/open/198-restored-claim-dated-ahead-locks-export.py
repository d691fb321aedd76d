"""193: a whole restore does not unlock exports if one claim in it is dated ahead. CONTROL=1 dates it now."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        a = lab.nodes[0]
        await lab.up()
        await batch(a, [dict(kind="observe", subject=f"s {i}", verdict="v") for i in range(200)])
        at = datetime.now(timezone.utc) + timedelta(seconds=0 if CONTROL else 15)  # an agent's clock is fast
        await observe(a, "ahead", at=at.isoformat())
        await lab.agree(201)
        await asyncio.sleep(3)  # all have flushed
        await command(a, "export", scratch / "good")
        for n in lab.nodes:
            wipe(n)
        await lab.up()
        exports = lambda: asyncio.gather(*(cli(n, "export", scratch / n.name) for n in lab.nodes))
        print("exit codes while empty:", [code for code, _ in await exports()])
        await command(a, "restore", scratch / "good")
        await lab.agree(201)
        await asyncio.sleep(15)
        refused = [out.strip() for code, out in await exports() if code]
        need(not refused, f"{len(refused)} of 3 nodes hold all 201 claims and refuse: {refused[:1]}")
        return "all export"


run(main)
