"""An expired claim reads 410 on every node, even one whose log was damaged.

Steps: a claim and a relay of it get 201. One node stops, and a bit of the claim's record flips there. Both expire. The node rebuilds its index.
Got: the relay reads 202 on that node, cut after cut. Right: 410.
Cause: the rebuild puts the relay in the pool, and no cut takes anything from the pool.
CONTROL=1: no bit flips.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, _, damaged = lab.nodes
        parent = await say(a, kind="observe", subject="the parent", verdict="v")
        relay = await say(a, kind="relay", parents=[parent])
        await level(lab)
        damaged.kill()
        for path in [] if CONTROL else (damaged.dir / "data/log").iterdir():
            path.write_bytes(path.read_bytes().replace(b"the parent", b"the Parent"))
        shutil.rmtree(damaged.dir / "data/index", ignore_errors=True)

        async def read_on(node):
            await observe(a, f"young {time.time()}")
            return (await node.call(f"/v1/claims/{relay}"))[0]

        async def dropped():
            return await read_on(a) == 410

        await retain(lab, "--claims", 1, "--at-least", "2s", "--step", "1s")
        await until(dropped, 90, "harness: no drop")
        damaged.start()
        need(await ready(damaged, 60), "harness: the damaged node is not ready")
        end = now() + 15
        while (code := await read_on(damaged)) != 410 and now() < end:
            await asyncio.sleep(0.2)
    need(code == 410, f"the expired relay reads {code} on the damaged node")
    return "the relay reads 410"


run(main)
