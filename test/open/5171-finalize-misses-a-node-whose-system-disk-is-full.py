"""`upgrade finalize` goes ahead beside a ready node of the last release, if its folder's disk is full and its data/ is on another. The node then stops.

Steps: as 5061, with data/ on a disk of its own, which has room. With CONTROL both have room.
Right: finalize is refused.
Promise: "`finalize` is refused while any node on the roster, even one that is down, last ran an older release" (operations.md).
Cause: mayHaveGoneBack goes by Report.Full, which is of the store's disk. The address record is saved in records/.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    old, new = os.environ["ECHOMEM_BEFORE"], build(scratch)
    with Lab(scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=old) as lab:
        first, _, full = lab.nodes
        image, other = full.dir.with_suffix(".img"), full.dir / "other"
        subprocess.run(["mkfs.ext4", "-q", "-d", full.dir, image, "150M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image, full.dir], check=True)
        try:
            (full.dir / "data").mkdir(exist_ok=True)
            subprocess.run(
                ["mount", "--bind", shutil.copytree(full.dir / "data", scratch / "data"), full.dir / "data"],
                check=True,
            )
            await lab.up()
            await noise(full, 3000)
            for node in lab.nodes:
                node.kill(signal.SIGTERM)
                node.binary = new
                await lab.up()
            await asyncio.sleep(2)
            for size in () if CONTROL else ("1M", "1k"):
                subprocess.run(
                    f"dd if=/dev/zero bs={size} >> {other}; sync -f {other}", shell=True, capture_output=True
                )
            full.kill(signal.SIGTERM)
            full.binary = old
            await lab.up()
            await asyncio.sleep(20)
            code, _ = await cli(first, "upgrade", "finalize", "--authority", lab.root / "authority.key")
            other.unlink(missing_ok=True)
            await asyncio.sleep(10)
            figure = f"finalize exited with {code}, and the node of the last release {'runs' if full.process.poll() is None else 'has stopped'}"
            need(code != 0, figure)
        finally:
            full.kill()
            subprocess.call(["umount", "--lazy", full.dir])
    return figure


run(main)
