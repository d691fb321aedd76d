"""A lab of 0.2.0 whose policy was once loosened is upgraded, and its first export fails. OLD names that release's program. CONTROL=1 loosens nothing."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    new, backup = build(scratch), scratch / "backup"
    with Lab(scratch, 3, binary=os.environ.get("OLD") or str(released(scratch) / "echomem")) as lab:
        a = lab.nodes[0]
        await lab.up()
        for claims in (20 if CONTROL else 10, 20):
            await retain(lab, "--claims", claims, "--at-least", "1s", "--step", "1s")
        for day in range(3):
            await asyncio.sleep(1.2)
            await batch(a, [dict(kind="observe", subject=f"s {day} {i}", verdict="v") for i in range(25)])
            if day == 0:
                await command(a, "export", backup)

        async def collected():
            return all(s["claims"] <= 50 for s in await lab.statuses())

        await until(collected, 40, "harness: a collection")
        for n in lab.nodes:
            n.kill(signal.SIGTERM)
            n.binary = new
        await lab.up()
        await asyncio.sleep(8)
        code, out = await cli(a, "export", backup)
        need(code == 0, out.strip()[:120])
        return "it exports"


run(main)
