"""Going back to de97a1f for a moment, and upgrading again, makes every later backup fail under a policy, with nothing lost.

Steps: upgrade a lab of de97a1f, and back up with this release. Take each node back, and then forward. Set a policy, let claims expire, and back up twice.
With CONTROL the nodes only restart.
Right: both runs succeed.
Promise: a node can show that a claim expired "after any restart or refill"; "you can go back in the same way". `--assume-expired` is asked for only
after a run of an earlier release (operations.md). Unlike in 4156, every run and every drop here is this release's.
Cause (a guess, not traced): de97a1f writes the manifest without its bookmarks.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from operator_steps import *


async def main(scratch: Path) -> str:
    old, new = os.environ["ECHOMEM_BEFORE"], build(scratch)
    with Lab(scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=old) as lab:

        async def roll(binary):
            for node in lab.nodes:
                node.kill(signal.SIGTERM)
                node.binary = binary
                await lab.up()

        await lab.up()
        await roll(new)
        await noise(lab.nodes[0], 100)
        await step(lab.nodes[0], "backup", scratch / "backups")
        await roll(new if CONTROL else old)
        await roll(new)
        await short_policy(lab)
        await pass_horizon(lab.nodes)
        runs = [await cli(lab.nodes[0], "backup", scratch / "backups") for _ in range(2)]
        need(
            not any(code for code, _ in runs),
            f"runs exit with {[code for code, _ in runs]}: {runs[1][1][:160]!r}",
        )
    return "both runs succeed"


run(main)
