"""A lab of one that follows the remedy in the error for a damaged node.key loses every old finding's count, if this release has never started there.

Steps: a lone node of de97a1f has a bug with three witnesses. Its node.key is damaged. Start this release, and do as its error says.
With CONTROL this release has started once before the damage.
Right: the bug counts 3.
Promise: with `data/` kept, a rekey loses nothing; "In a lab of one, make the new bundle with `cluster init --authority`" (operations.md).
Cause: Run stops at the key before KeepBundle, so there is no records/kept, and the remedy writes over the only copy of the enrolments.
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
        _, error = await cli(node, "serve", "--dir", node.dir)
        need("cluster init --authority" in error, f"harness: {error}")
        with make(scratch, 1, "--authority", lab.root / "authority.key") as new:
            subprocess.run(f"tar -C {new.nodes[0].dir} -c . | tar -C {node.dir} -x", shell=True, check=True)
            node.agents = new.nodes[0].agents
        await lab.up()
        seen = await counts(node, "bug")
        figure = f"a bug of three witnesses counts {seen}; the level was {level_before} and is {(await node.status())['feature_level']}"
        need(seen == {"exploitable": 3}, figure)
    return figure


run(main)
