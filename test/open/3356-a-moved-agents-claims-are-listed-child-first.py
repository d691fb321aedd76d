"""`claims --agent` lists a derivation before its parent, if the agent has had two keys.

Steps: an agent's node is cut off, and the agent observes a crash there. The operator moves it to another node, where it observes
something else, and, once the split has healed, derives a verdict from the crash.
Right: the list is in the order of acceptance, as the node's feed is, so the crash comes before the derivation.
Promise: "With --agent, --on or --about they come in the order in which the node accepted them." (docs/reference/commands.md)
No read shows a child before its parent (docs/guarantees.md).
Cause: query/claims.go, source, puts the lists of an agent's enrolments end to end, and does not merge them by seq.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        old, new, third = lab.nodes
        name = old.agents[1]["name"]
        if not CONTROL:
            split([old], [new, third])
        crash = await say(old, 1, kind="observe", subject="crash", verdict="crashes")
        await command(
            new,
            "enrol",
            "agent",
            name,
            "--node",
            new.name,
            "--replace",
            "--authority",
            lab.root / "authority.key",
        )
        new.agents.append(json.loads((new.dir / "agents" / f"{name}.key").read_text()))

        async def moved():
            return (await new.call("/v1/status", None, -1))[0] == 200

        await until(moved, 20, "harness: the new token works")
        await say(new, -1, kind="observe", subject="other", verdict="crashes")
        split()
        await level(lab)
        verdict = await say(new, -1, kind="derive", subject="crash", verdict="exploitable", parents=[crash])
        listed = [c["id"] for c in (await new.get(f"/v1/claims?agent={name}"))["claims"]]
        need(
            listed.index(crash) < listed.index(verdict),
            f"the derivation is number {listed.index(verdict) + 1} in the list, and its parent number {listed.index(crash) + 1}",
        )
    return "the parent comes first"


run(main)
