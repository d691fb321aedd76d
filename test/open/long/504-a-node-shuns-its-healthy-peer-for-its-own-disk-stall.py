"""A node whose own disk stalls blames its peer, and stays apart from it for over a minute after the disk is back.

Promise: G1, B7 (the same claims within 60 s); G21 (only a peer that is silent or lies is left).
Steps:   two nodes. One's `data/` is frozen (fsfreeze, as for a snapshot) for 20 to 70 s while the other takes 20 claims a
         second. The disk thaws just after the frozen node has given up a pull, and publishing stops.
Got:     "a peer misbehaved" about the healthy node. The thawed node neither dials it nor takes it into the tree for a full minute,
         and meanwhile calls itself ready and answers without the claims. The digests are equal only after more than 60 s.
Right:   equal digests a second or so after the thaw, and no blame.
Cause:   internal/mesh/repair/pull.go abandons() shuns the peer when a pull has brought nothing for 20 s, also when the blocks have
         arrived and it is this node's own store that has not taken them. links.Shun lasts 60 s, which is all of the promise.
CONTROL=1 thaws the disk after 10 s.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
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
            began, calls, blamed = now(), [], False
            try:
                while now() - began < (10 if CONTROL else 90) and not blamed:
                    calls.append(asyncio.create_task(observe(healthy, f"crash {len(calls)}")))
                    await asyncio.sleep(0.05)
                    blamed = "misbehaved" in (stalled.dir.parent / f"{stalled.name}.log").read_text()
            finally:
                sh(f"fsfreeze -u {data}")
            thawed = now()
            await lab.agree(len(calls), 80)
            took = now() - thawed
            await asyncio.gather(*calls)
        finally:
            stalled.kill()
            sh(f"umount {data}")
        figure = f"a stall of {thawed - began:.0f} s, {'and the healthy peer was blamed' if blamed else 'no blame'}; equal digests {took:.1f} s after the thaw"
        need(took < 55, figure)
        return figure


run(main)
