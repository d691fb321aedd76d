"""After a node of the previous release is rekeyed, `upgrade finalize` passes without it, and the node can no longer start.

Steps: two of three nodes are upgraded, and `finalize` is refused for the third. That one is stopped, and enrolled again with
`--replace`. Before it has run again, `finalize` is tried once more.
Right: it is still refused.
Promise: "`finalize` is refused while any node on the roster, even one that is down, last ran an older release."
(docs/operations.md)
Cause: `newBundles` in internal/cluster/bundle.go signs the new key's address with the release and level of the command,
and not with those that the node last announced.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from operator_steps import *


async def main(scratch: Path) -> str:
    new = build(scratch)
    with Lab(scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=previous_release(scratch)) as lab:
        a, b, c = lab.nodes
        key = lab.root / "authority.key"
        await lab.up()
        for node in (a, b):
            node.kill(signal.SIGTERM)
            node.binary = new
            await lab.up()
        need(
            (await cli(a, "upgrade", "finalize", "--authority", key))[0] != 0,
            "harness: the first finalize passed",
        )
        c.kill(signal.SIGTERM)
        if not CONTROL:
            peer = json.loads((lab.root / "cluster.json").read_text())["nodes"][2]["peer"]
            agents = ",".join(agent["name"] for agent in c.agents)
            await step(
                a,
                "enrol",
                "node",
                c.name,
                "--replace",
                "--peer",
                peer,
                "--agents",
                agents,
                "--out",
                scratch / "new",
                "--authority",
                key,
            )
        code, said = await cli(a, "upgrade", "finalize", "--authority", key)
        need(
            code != 0, f"finalize passed, though {c.name} last ran the previous release: {said.strip()[:32]}"
        )
    return "it is refused"


run(main)
