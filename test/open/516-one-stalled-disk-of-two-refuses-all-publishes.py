"""In a lab of two, a stall of one node's disk makes the healthy node refuse nearly every publish.

Steps: two nodes. One's `data/` is frozen (fsfreeze, as for a snapshot) for 15 s while the other is offered 20 claims a second.
Right: no 429, since one slow machine slows only itself, and equal digests soon after the thaw.
Cause: the lab is as far behind as its median node (internal/mesh/flow/flow.go), which of two is the slower.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def sh(line):
    subprocess.run(line, shell=True, check=True)


async def main(scratch):
    with make(scratch, 2) as lab:
        healthy, stalled = lab.nodes
        data, image = stalled.dir / "data", scratch / "disk"
        data.mkdir(exist_ok=True)
        sh(
            f"truncate -s 600M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {data} && rmdir {data}/lost+found"
        )
        try:
            await lab.up()
            await asyncio.sleep(2)
            sh(f"fsfreeze -f {data}")
            calls = []
            try:
                for i in range(300):
                    calls.append(asyncio.create_task(observe(healthy, f"crash {i}")))
                    await asyncio.sleep(0.05)
            finally:
                sh(f"fsfreeze -u {data}")
            refused = [code for code, _ in await asyncio.gather(*calls)].count(429)
            await lab.agree(len(calls) - refused)
        finally:
            stalled.kill()
            sh(f"umount {data}")
        figure = f"the healthy node refused {refused} of {len(calls)} publishes"
        need(refused == 0, figure)
        return figure


run(main)
