"""A full node still gives 507 after eight tenths of its claims have expired.

Steps: one node quickly takes 90,605 claims, of which 15,605 will stay. Another program fills its disk before the index is committed. Set a short policy.
With CONTROL the other program leaves 15 MiB.
Right: all the lone claims go, and the node takes claims again.
Promise: a drop "works even on a full disk" (docs/expiry.md). It is a rest of 4015.
Cause (read, not proved): the index's commit never fits, so shrinkTables is not reached and Cramped stays false, and the drop may be unlogged.
Either makes rebuildMakesRoom (internal/store/bloated.go) say no.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 1) as lab, small_disk(lab.nodes[0]) as fill:
        (node,) = lab.nodes
        await lab.up()
        for agent in (0, 1):
            ids = await batch(
                node, [dict(kind="observe", subject=f"k{j}", verdict="v") for j in range(300)], agent
            )
        await say(node, 2, kind="relay", parents=[ids[0][:-8] + "0" * 8])
        for i in range(15):
            await noise(node, 5000)
            for agent in (0, 1):
                await batch(
                    node,
                    [dict(kind="observe", subject=f"kept {i} {j}", verdict="v") for j in range(500)],
                    agent,
                )
        await asyncio.sleep(3.5)  # the policy keeps the whole step of the newest five
        await noise(node, 5)
        other = await fill()
        with open(other, "ab", buffering=0) as file:
            file.write(bytes(0 if CONTROL else shutil.disk_usage(other.parent).free))
        if CONTROL:
            os.truncate(other, other.stat().st_size - (5 << 20))
        had = (await node.status())["claims"]
        await short_policy(lab)
        for _ in range(12):
            await asyncio.sleep(3)
            code, _ = await observe(node, "new")
            held, free = (await node.status()).get("claims"), shutil.disk_usage(other.parent).free >> 10
            figure = f"{held} of {had} claims are left, {free} KiB are free, and a publish gets {code}"
            if code == 201:
                break
        print((node.dir.parent / f"{node.name}.log").read_text()[-1500:])
        need(code == 201, figure)
    return figure


run(main)
