"""The only holder's search for damage reads its page cache and not its disk, so a drain exits 0 and a 201 is lost at the next reboot.

Steps: as 3455, but the bit flips on the medium, under a running node, which has just written those pages. In a lab of two the other
node is drained (exit 0), retired and wiped. The holder's disk is then mounted afresh, as at a reboot.
Right: the drain finds the damage while the leaver can still mend it, so the lab has every claim afterwards.
Promise: "Run `echomem drain` before you wipe a node or stop it for good, and none of its claims is lost" (docs/guarantees.md);
the holder "searches its disk for damage while this one can still mend it" (internal/mesh/drain.go).
Cause: Store.ReadBack uses plain reads, as the sweep does: nothing has POSIX_FADV_DONTNEED or O_DIRECT.
CONTROL drops that file from the page cache before the drain.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *

import mmap

CLAIMS = 2000


def sh(line):
    need(subprocess.run(line, shell=True, capture_output=True).returncode == 0, f"harness: {line}")


async def main(scratch: Path) -> str:
    image = scratch / "disk.img"
    with make(scratch, 2) as lab:
        leaver, holder = lab.nodes
        sh(f"mkfs.ext4 -q -d {holder.dir} {image} 512M && mount -o loop {image} {holder.dir}")
        try:
            await lab.up()
            await observe_many(leaver, CLAIMS, size=600)
            await lab.agree(CLAIMS)
            await asyncio.sleep(8)  # until the log has been packed
            sh(f"sync -f {holder.dir}")
            log = max((holder.dir / "data/log").glob("*.log"), key=lambda path: path.stat().st_size)
            with open(log, "rb") as file, open(image, "r+b") as disk, mmap.mmap(disk.fileno(), 0) as medium:
                at = medium.find(os.pread(file.fileno(), 4096, log.stat().st_size // 8192 * 4096))
                need(at > 0, "harness: the page is not in the image")
                medium[at + 100] ^= 1
                if CONTROL:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            if (await cli(leaver, "drain", "--timeout", "30s"))[0] != 0:
                return "the drain failed"
            await step(holder, "retire", leaver.name, "--authority", lab.root / "authority.key")
            wipe(leaver)
            holder.kill(signal.SIGTERM)
            sh(f"umount {holder.dir} && mount -o loop {image} {holder.dir}")
            code, said = await cli(holder, "verify", "--dir", holder.dir)
            need(code == 0, f"drain exited with 0, and the lab's only copy then fails verify: {said[:44]}")
        finally:
            holder.kill()
            subprocess.run(["umount", holder.dir])
    return "the only copy is sound"


run(main)
