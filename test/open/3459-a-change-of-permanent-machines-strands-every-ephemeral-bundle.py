"""Once the permanent machines have been replaced by the guide, no ephemeral bundle can join the lab.

Steps: a lab of three has an ephemeral slot. Three new permanent nodes are enrolled, and the first three are drained and retired,
one at a time. A new machine then runs a fresh copy of the slot's bundle with `--peer`.
Right: it publishes and reads.
Promise: "A new machine takes a fresh copy of a bundle that is not in use, and runs `echomem serve --dir BUNDLE --peer ITS_ADDRESS`.
It publishes at once, and reads when it has caught up." (docs/operations.md, which sets no limit to a bundle's life)
Cause: a bundle has only the addresses of the day of its enrolment, `serve` takes no other, and the lab knows only the slot's last
machine. Admin.Retire in internal/cluster/admin.go does not look at which nodes the slots' bundles name.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        old = list(lab.nodes)
        spot = await enrol(lab, old[0], "spot", "127.0.1.20", 7600, "--ephemeral")
        shutil.copytree(spot.dir, scratch / "bundle")
        await lab.up()
        await stored(spot, "on the first machine")
        spot.kill()
        lab.nodes.remove(spot)
        new = [await enrol(lab, old[0], f"new{i}", f"127.0.1.1{i}", 7500 + 2 * i) for i in range(3)]
        await lab.up()
        await covering(lab.nodes, 6)
        for node in old[CONTROL:]:
            await step(node, "drain", "--dir", node.dir, "--timeout", "20s")
            await step(new[0], "retire", node.name, "--authority", lab.root / "authority.key")
            node.kill(signal.SIGTERM)
        shutil.rmtree(spot.dir)
        shutil.copytree(scratch / "bundle", spot.dir)
        setting(spot, "peer", "127.0.1.21:7601")
        lab.nodes.append(spot)
        spot.start()
        answers = await ready(spot, 40)
        code, reply = await observe(spot, "on the next machine")
        need(
            answers and code == 201,
            f"after 40 s the new machine is not ready, and a publish gets {code} {reply.get('type')}",
        )
    return "it joined"


run(main)
