"""Two machines that are rolled back together make a majority with two that were down, and answer without their 201.

Right: a refusal or the claim, as with CONTROL, where only one is rolled back.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from rolled_back_disk import no_answer_without, system


async def main(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        imaged, down = lab.nodes[:2], lab.nodes[2:4]
        try:
            for node in imaged:
                system("mkfs.ext4", "-q", "-d", node.dir, scratch / f"{node.name}.img", "512M")
                system("mount", "-o", "loop", scratch / f"{node.name}.img", node.dir)
            await lab.up()
            await covering(lab.nodes, 5)
            for node in down:
                node.kill()
            for node in imaged:
                system("fsfreeze", "--freeze", node.dir)
                try:
                    system("cp", scratch / f"{node.name}.img", scratch / f"{node.name}.old")
                finally:
                    system("fsfreeze", "--unfreeze", node.dir)
            claim = await stored(imaged[0], "after the images")
            for node in lab.nodes:
                node.kill()
            for node in imaged[: 1 if CONTROL else 2]:
                system("umount", node.dir)
                system("mount", "-o", "loop", scratch / f"{node.name}.old", node.dir)
            for node in imaged + down:
                node.start()
            return await no_answer_without(imaged[0], {"id": claim})
        finally:
            for node in imaged:
                node.kill()
                subprocess.run(["umount", node.dir], capture_output=True)


run(main)
