"""Two nodes whose file systems are rolled back together make a majority with peers that saw nothing later.

Promise: "No answer from an old view": a node with an old disk counts towards no majority.
Steps: five nodes, A and B on one ext4. C and D are down. That file system is imaged, and A answers 201. A, B and E are killed, and the
  image is put back. All but E start.
Got: ready at 4 of 5, and 404 for the claims.
Right: they refuse reads until E is back.
Cause: a majority allows for one old image. These four hold what they would after a power cut at the moment of the image.
CONTROL=1 keeps the file system as it is.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def sh(*args):
    subprocess.run(list(map(str, args)), check=True, stdout=subprocess.DEVNULL)


async def main(scratch):
    with make(scratch, 5) as lab:
        a, b, c, d, e = lab.nodes
        disk, image, mounted = scratch / "disk", scratch / "image", scratch / "mounted"
        mounted.mkdir(), sh("mkfs.ext4", "-q", disk, "128M"), sh("mount", "-o", "loop", disk, mounted)
        try:
            for node in a, b:
                shutil.move(node.dir, mounted / node.name), node.dir.symlink_to(mounted / node.name)
            await lab.up()
            await level(lab)
            c.kill(), d.kill()
            sh("fsfreeze", "-f", mounted)
            try:
                shutil.copyfile(disk, image)
            finally:
                sh("fsfreeze", "-u", mounted)
            code, claim = await observe(a, "s")
            assert code == 201, "harness: no 201"
            a.kill(), b.kill(), e.kill()
            sh("umount", mounted), sh("mount", "-o", "loop", disk if CONTROL else image, mounted)
            for node in a, b, c, d:
                node.start()
            await ready(a, 10)
            read = (await a.call(f"/v1/claims/{claim['id']}"))[0]
            need(read != 404, "a rolled-back node gave 404 for its own 201")
            return f"it answered {read}"
        finally:
            a.kill(), b.kill()
            subprocess.run(["umount", "-l", mounted])


run(main)
