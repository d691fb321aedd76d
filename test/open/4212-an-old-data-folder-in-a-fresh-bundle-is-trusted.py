"""An old copy of `data/` that is put into a freshly installed bundle is trusted, and so ends a lost lab's wait for its restore.

Steps: as 3700, but the file backup has only `data/`. A claim gets 201 after that copy is made. Every disk is lost. All three machines
are installed again from their bundles, and one gets its `data/` back from the copy.
Right: no read is answered until a restore, as when the whole folder is put back.
Promise: "Putting back an old copy of `data/` is the loss of that disk"; "A node with an empty, damaged or old disk counts towards
no majority until it has caught up" (docs/guarantees.md).
Cause: manifest.Judge takes `copied` from the outer copy alone, and `putBack` needs one. An inner copy that is Trusted, with the
outer one missing, gives no doubt. With one disk lost it likewise makes a majority. CONTROL puts back the manifest beside `data/` too.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with make(scratch, 3, "--no-found") as lab:
        first = lab.nodes[0]
        for node in lab.nodes:
            shutil.copytree(node.dir, scratch / node.name)
        await serving(*lab.nodes)
        await step(first, "found", "--authority", lab.root / "authority.key")
        await lab.up()
        await stored(first, "before the copy")
        await lab.agree(1)
        first.kill(signal.SIGTERM)
        shutil.copytree(first.dir / "data", scratch / first.name / "data")
        if CONTROL:
            shutil.copy(first.dir / "manifest", scratch / first.name)
        await lab.up()
        claim = await stored(first, "after the copy")
        await lab.agree(2)
        for node in lab.nodes:
            node.kill()
            shutil.rmtree(node.dir)
            shutil.copytree(scratch / node.name, node.dir)
        await serving(*lab.nodes)
        await ready(lab.nodes[1], 15)
        await asyncio.sleep(3)
        code, connected, roster, *_ = await look(lab.nodes[1], f"/v1/claims/{claim}?fresh=true")
        need(
            code != 404,
            f"404 at {connected}/{roster} for a claim that got 201, with no restore and no word from the operator",
        )
    return f"a read gets {code}"


run(main)
