"""A node whose whole file system is rolled back makes a majority with a peer that saw nothing later.

Promise: G10 (a node with an old disk counts towards no majority), G7.
Steps:   three nodes, A on ext4. C is down. A's file system is frozen and imaged. A answers 201 (on A and B). A and B are killed, and A's
         file system is put back from the image. A and C start; B stays down.
Got:     A and C are ready at 2 of 3, and give 404 for the claims.
Right:   both refuse reads until B is back.
Cause:   A and C hold exactly what they would after a power cut of the lab at the moment of the image, from which a majority may come back.
CONTROL=1 keeps the file system as it is."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def sh(*args):
    subprocess.run([str(a) for a in args], check=True, stdout=subprocess.DEVNULL)


async def main(scratch):
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        image, snapshot = scratch / "image", scratch / "snapshot"
        sh("mkfs.ext4", "-q", "-d", a.dir, image, "64M")
        sh("mount", "-o", "loop", image, a.dir)
        try:
            await lab.up()
            await observe(a, "before")
            await level(lab)
            c.kill()
            sh("fsfreeze", "-f", a.dir)
            try:
                shutil.copyfile(image, snapshot)
            finally:
                sh("fsfreeze", "-u", a.dir)
            replies = [await observe(a, f"s {i}") for i in range(20)]
            ids = [claim["id"] for code, claim in replies if code == 201]
            need(ids, "harness: no 201")
            a.kill()
            b.kill()
            sh("umount", a.dir)
            sh("mount", "-o", "loop", image if CONTROL else snapshot, a.dir)
            a.start()
            c.start()
            await ready(a, 10)
            codes = [(await a.call(f"/v1/claims/{id}"))[0] for id in ids]
            need(
                404 not in codes,
                f"the rolled-back node gave 404 for {codes.count(404)} of its {len(ids)} 201s",
            )
            return f"its answers were {sorted(set(codes))}"
        finally:
            a.kill()
            subprocess.run(["umount", "-l", a.dir])


run(main)
