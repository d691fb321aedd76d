"""The only founder returns, cut off, on an image from before the lab grew, and answers as "1 of 1" with an old count.

Promise: "No answer from an old view": a node with an old disk catches up before it answers.
Steps: one founder, whose folder is a file system of its own. It observes, stops, and its image is saved. Two nodes join, and observe the same.
  The founder is put back to the image, and starts while it is cut off.
Got: ready at 1 of 1, with a count of 1 where the lab's is 3.
Right: it refuses reads.
Cause: all that it holds and hears is what a sound lab of one holds and hears.
CONTROL=1: the image is not put back.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def sh(*args):
    subprocess.run(list(map(str, args)), check=True, stdout=subprocess.DEVNULL)


async def main(scratch):
    with make(scratch, 1) as lab:
        a, key, disk, image = (
            lab.nodes[0],
            ("--authority", lab.root / "authority.key"),
            scratch / "disk",
            scratch / "image",
        )
        a.dir.rename(scratch / "bundle"), a.dir.mkdir()
        (
            sh("truncate", "-s", "128M", disk),
            sh("mkfs.ext4", "-q", disk),
            sh("mount", "-o", "loop", disk, a.dir),
        )
        try:
            sh("cp", "-a", f"{scratch}/bundle/.", a.dir)

            def with_disk_at_rest(source, target):
                a.kill(signal.SIGTERM)
                sh("umount", a.dir), sh("cp", source, target), sh("mount", "-o", "loop", disk, a.dir)

            await lab.up()
            await observe(a, "s")
            with_disk_at_rest(disk, image)
            await lab.up()
            for i in (2, 3):
                out = await command(
                    a,
                    "enrol",
                    "node",
                    f"rack{i}",
                    "--peer",
                    f"127.0.1.{i}:{7501 + 2 * i}",
                    "--agents",
                    f"fuzz-{i}",
                    "--json",
                    *key,
                )
                lab.nodes.append(Node(lab.binary, lab.root, json.loads(out.splitlines()[0])["nodes"][0]))
            await lab.up()
            for node in lab.nodes[1:]:
                await observe(node, "s")
            await level(lab)
            need(await counts(a, "s") == {"exploitable": 3}, "harness: the count is not 3")
            split([a], lab.nodes[1:])
            with_disk_at_rest(*((disk, image) if CONTROL else (image, disk)))
            a.start()
            if not await ready(a, 10):
                return "the founder does not call itself ready"
            status = await a.status()
            raise Short(
                f"ready at {status['connected']} of {status['roster']}, with a count of {(await counts(a, 's')).get('exploitable')}, not 3"
            )
        finally:
            a.kill()
            sh("umount", a.dir)


run(main)
