"""A restore revokes an agent that the export has in good standing, and withdraws its new claims for good.

Promise: O28 (counts and revocations come back as they were; a name that is enrolled again is the same origin).
Steps: in the old lab an agent was once revoked, and enrolled again. The lab is founded again, the agent is enrolled and observes, and the export is restored.
Got: exit 0; the count falls from 2 to 1; 403; the warning says, wrongly, that the export has it revoked and that its claims still need withdrawing.
Right: the count stays, or restore refuses before it changes anything.
Cause: 516b7fb: the new enrolment is no founder's and follows nothing, so any old revocation of the name (or of its node's) covers it. PlanMerge sees this and goes on. Caused by the fix.
CONTROL=1: it was rekeyed, but never revoked.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    async def enrol(lab, name, tag, *more):
        node = lab.nodes[0]
        out = await command(
            node,
            "enrol",
            "agent",
            name,
            "--node",
            node.name,
            "--out",
            scratch / tag,
            "--authority",
            scratch / "authority.key",
            *more,
        )
        shutil.copy(scratch / tag / f"{name}.key", node.dir / "agents")
        node.agents.append(dict(name=name, token=re.search(r"ECHOMEM_TOKEN=(\w+)", out)[1]))
        await asyncio.sleep(2)

    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        shutil.copy(lab.root / "authority.key", scratch)
        await enrol(lab, "triage", "1")
        if not CONTROL:
            await command(node, "revoke", "agent", "triage", "--authority", scratch / "authority.key")
        await enrol(lab, "triage", "2", "--replace")
        need((await observe(node, "old", -1))[0] == 201, "harness: triage is not in good standing")
        await command(node, "export", scratch / "lab.jsonl")
    with make(scratch, 1, "--authority", scratch / "authority.key") as lab:
        await lab.up()
        node = lab.nodes[0]
        await enrol(lab, "triage", "3")
        await observe(node, "new"), await observe(node, "new", -1)
        before = await counts(node, "new")
        code, out = await cli(node, "restore", scratch / "lab.jsonl")
        print(out)
        after, (status, _) = await counts(node, "new"), await observe(node, "later", -1)
        figure = f"restore exited {code}; the count was {before} and is {after}; the token gets {status}"
        need(before == after and status == 201, figure)
    return figure


run(main)
