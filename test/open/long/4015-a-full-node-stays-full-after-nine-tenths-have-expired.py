"""A node whose disk its peers' claims have filled stays unwritable, and out of the lab, after nine tenths of its claims have expired.

Steps: four of five nodes have 10 MiB free. Under --at-least 25s, publish on the fifth until they cannot write. Wait for that to expire.
With CONTROL the publishing stops early.
Right: every node is ready again.
Promise: a drop "works even on a full disk" (docs/expiry.md). K28 is alike, but there only 507s remain.
Cause: not traced. A stuck node holds 400 claims, and two index runs of 4.4 MiB each, with 0.5 MiB free: too little to rewrite either.
It shows in some runs only.
"""

import os
import sys
from contextlib import ExitStack

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab, ExitStack() as disks:
        a, *rest = lab.nodes
        for node in rest:
            disks.enter_context(small_disk(node))
        await lab.up()
        await short_policy(lab, claims=300, at_least="25s", grace="3s")
        await asyncio.sleep(4)
        for node in rest:
            data = node.dir / "data"
            subprocess.run(
                ["mount", "-o", f"remount,size={shutil.disk_usage(data).used + (10 << 20)}", data], check=True
            )

        async def stuck():
            return sum(["cannot write" in s.get("reason", "") for s in await lab.statuses()])

        for _ in range(4 if CONTROL else 35):
            await batch(
                a, [dict(kind="observe", subject=os.urandom(400).hex(), verdict="v") for _ in range(200)]
            )
            await asyncio.sleep(0.6)
            if (filled := await stuck()) == len(rest):
                break
        for _ in range(70):
            await asyncio.gather(noise(a, 1), asyncio.sleep(1))
        status, left = await a.status(), await stuck()
        figure = f"{status['expired']} claims have gone and {status['claims']} stay; {left} of {filled} full nodes still cannot write"
        need(not left, figure)
    return figure


run(main)
