"""After a plain upgrade of a lab with a policy, every run into the existing folder fails, and no forget frees anything.

Steps: three nodes of de97a1f under a policy. Back up. A drop passes. Upgrade each node, and the tool. Back up three times, and forget.
Right: the runs exit 0, since nothing was lost.
Promise: a run fails "if the lab has lost claims"; a forget deletes what is not needed. The notes on upgrading name no such step.
Cause: a snapshot of de97a1f has no bookmark, so provenBy is false. The claims that expired since are Lacking, and run.bookmark then records none either, for good.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from operator_steps import step


async def main(scratch: Path) -> str:
    folder = scratch / "backups"
    with Lab(scratch, 3, binary=build(scratch) if CONTROL else os.environ["ECHOMEM_BEFORE"]) as lab:
        await lab.up()
        a = lab.nodes[0]
        await noise(a, 30)
        await step(a, "backup", folder)
        await short_policy(lab)
        await pass_horizon(lab.nodes)
        for node in lab.nodes:
            node.kill(signal.SIGTERM)
            node.binary = build(scratch)
            await lab.up()
        runs = [await cli(a, "backup", folder) for _ in range(3)]
        _, forgot = await cli(a, "backup", folder, "--forget-older-than", "0s")
        figure = f"three runs exit with {[code for code, _ in runs]}: {' '.join(runs[-1][1].splitlines()[:2])} {forgot.strip()}"
        need(not any(code for code, _ in runs), figure)
    return figure


run(main)
