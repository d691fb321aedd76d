"""A lab that is founded again and restored forgets that a founder's agent is a curator. Its later links join nothing.

Steps: make a founder's agent a curator with `enrol agent --replace --curator`, and back up. Found the lab again under the same authority, and restore.
That agent joins two subjects.
Right: the link holds. `restore` only warns that it will not.
Promise: "let its word alone join two subjects; a name stays so until it is given --curator=false" (commands.md).
Cause: View.rights in internal/identity/founders.go passes a revocation and read-only on to a founder's enrolment, but not the curator's mark.
"""

import os
import re
import shutil
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from operator_steps import step


async def main(scratch: Path) -> str:
    folder, key = scratch / "backups", scratch / "authority.key"

    async def appoint(node):
        flags = [
            "--node",
            node.name,
            "--replace",
            "--curator",
            "--authority",
            key,
            "--out",
            node.dir / "agents",
        ]
        node.agents[2]["token"] = re.search(
            r"TOKEN=(\S+)", await step(node, "enrol", "agent", node.agents[2]["name"], *flags)
        )[1]

        async def taken():
            return (await node.call("/v1/status", None, 2))[0] == 200

        await until(taken, 20, "harness: the curator's token")

    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        shutil.copy(lab.root / "authority.key", key)
        await appoint(node)
        for agent, subject in enumerate("AB"):
            await say(node, agent, kind="observe", subject=subject, verdict="exploitable")
        await step(node, "backup", folder, "--dir", node.dir)
    with make(scratch, 1, "--authority", key, "--no-found") as lab:
        node = lab.nodes[0]
        node.start()
        await until(node.status, 20, "harness: the new node")
        await step(node, "restore", folder)
        await lab.up()
        if CONTROL:
            await appoint(node)
        await say(node, 2, kind="observe", subject="A", same_as="B")
        joined = (await node.get("/v1/findings?subject=A"))["findings"][0]["joined_count"]
        figure = f"after the curator's link the joined count is {joined}, for 2"
        need(joined == 2, figure)
    return figure


run(main)
