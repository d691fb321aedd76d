"""After a disk is put back from an image, a lost 202 that is sent again becomes another claim, and undoes its agent's retraction (3253).

Steps: as 3253, but the node's ext4 disk is unmounted and put back from an image, in place of being wiped. The node was cut off, and gave
202 for a second observation. Once it is back, the agent retracts, and then sends the lost request again with the same default_at.
Right: that is the same claim, and the count stays 0. A refusal would be right too, as after a wipe.
Promise: "All attempts with one default_at name one claim, however late they come." A13.
Cause: save in internal/mesh/state.go sets RefilledAt only for an untrusted disk. An Unproven one is Trusted, and peers saw no
later epoch of it. CONTROL remounts the disk as it was.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


def sh(line):
    need(subprocess.run(line, shell=True, capture_output=True).returncode == 0, f"harness: {line}")


async def main(scratch: Path) -> str:
    image, old = scratch / "disk.img", scratch / "old.img"
    with make(scratch, 3) as lab:
        a, *rest = lab.nodes
        sh(f"mkfs.ext4 -q -d {a.dir} {image} 512M && mount -o loop {image} {a.dir}")
        try:
            await lab.up()
            first = await stored(a, "bug")
            await level(lab)
            await asyncio.sleep(2)
            sh(f"fsfreeze -f {a.dir} && cp --sparse=always {image} {old}; fsfreeze -u {a.dir}")
            split([a], rest)
            request = {"body": "again", "default_at": datetime.now(timezone.utc).isoformat()}
            code, lost = await observe(a, "bug", **request)
            need(code == 202, f"harness: a node that is cut off gave {code}")
            a.kill()
            sh(f"umount {a.dir} && mount -o loop {image if CONTROL else old} {a.dir}")
            await asyncio.sleep(8)  # until its links have gone, with what they held
            split()
            await lab.up()
            await level(lab)
            need(
                CONTROL or (await a.call(f"/v1/claims/{lost['id']}"))[0] == 404,
                "harness: the claim has spread",
            )
            await say(a, kind="retract", parents=[first])
            code, again = await observe(a, "bug", **request)
            count = (await counts(a, "bug"))["exploitable"]
            figure = f"the second attempt got {code}, is {'the same' if again.get('id') == lost['id'] else 'not the same'} claim, and the count is {count}"
            need(count == 0, figure)
        finally:
            a.kill()
            subprocess.run(["umount", a.dir])
    return figure


run(main)
