"""A lone node loses every old count if a new bundle is copied over it before this release has ever been run there.

Steps: run a lab of one on de97a1f. Lose its key, copy a new bundle over its folder, and start this release. CONTROL starts this release once before.
Right: the bug still counts 3.
Cause: there is no records/kept yet, and the bundle writes over the only copy of the enrolments.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from operator_steps import *


async def main(scratch: Path) -> str:
    with Lab(scratch, 1, "--hosts", "127.0.1.1", binary=os.environ["ECHOMEM_BEFORE"]) as lab:
        node = lab.nodes[0]
        await lab.up()
        for agent in range(3):
            await observe(node, "bug", agent)
        need(await counts(node, "bug") == {"exploitable": 3}, "harness: the first count")
        level_before = (await node.status())["feature_level"]
        node.kill(signal.SIGTERM)
        node.binary = build(scratch)
        if CONTROL:
            await lab.up()
            node.kill(signal.SIGTERM)
        (node.dir / "node.key").write_bytes(b"")
        with make(scratch, 1, "--authority", lab.root / "authority.key") as new:
            subprocess.run(f"tar -C {new.nodes[0].dir} -c . | tar -C {node.dir} -x", shell=True, check=True)
            node.agents = new.nodes[0].agents
        await lab.up()
        seen = await counts(node, "bug")
        figure = f"a bug of three witnesses counts {seen}; the level was {level_before} and is {(await node.status())['feature_level']}"
        need(seen == {"exploitable": 3}, figure)
    return figure


run(main)
