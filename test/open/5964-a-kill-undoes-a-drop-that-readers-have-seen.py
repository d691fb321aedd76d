"""A node that is killed just after a drop answers with the dropped claims again

Steps: delay each flush of a lone node by 200 ms, and set a policy. Kill it as soon as an old claim gives 410, and start it. CONTROL kills it 10 s later.
Right: the claim stays gone.
Promise: "a drop is never undone" (expiry.md).
Cause: readers see a drop before it is durable.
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
        old = (await noise(node, 20))[0]
        await asyncio.sleep(3)
        await noise(node, 10)
        slow = [
            "-f",
            "-qq",
            "-o/dev/null",
            "-etrace=fsync,fdatasync",
            "-einject=fsync,fdatasync:delay_enter=200ms",
        ]
        tracer = subprocess.Popen(["strace", *slow, f"-p{node.process.pid}"], stderr=subprocess.DEVNULL)
        try:
            await short_policy(lab, grace="3s")
            end = now() + 60
            while await codes([node], old) != [410]:
                need(now() < end, "harness: no drop")
                await asyncio.sleep(0.005)
            before = (await node.status())["horizon"]
            await asyncio.sleep(10 * CONTROL)
            node.kill()
        finally:
            tracer.kill()
            tracer.wait()
        node.start()
        given, end = [], now() + 10
        while now() < end:
            try:
                if (await codes([node], old)) == [200]:
                    given.append((now(), (await node.status()).get("horizon")))
            except DOWN:
                pass
            await asyncio.sleep(0.005)
        if given:
            raise Short(
                f"after a 410 under the horizon {before}, the claim gave 200 for {given[-1][0] - given[0][0]:.1f} s, under the horizon {given[0][1]}"
            )
    return "the claim stayed gone"


run(main)
