"""An agent's bad spell is voided, but what it backdated during that spell still counts.

Steps: an agent observes with an `at` of two hours ago. The operator voids its last hour.
Got: the count stays 1.
Right: 0, since the claim was signed in that hour.
Cause: a void goes by `at`, which the agent chooses, and nothing else dates a claim.
CONTROL=1: the claim is not backdated.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        await observe(
            a, "s", at=(datetime.now(timezone.utc) - timedelta(hours=0 if CONTROL else 2)).isoformat()
        )
        await command(
            a,
            "void",
            "agent",
            a.agents[0]["name"],
            "--since",
            "1h",
            "--until",
            "now",
            "--authority",
            lab.root / "authority.key",
        )
        count = (await counts(a, "s")).get("exploitable", 0)
        need(count == 0, f"after the void the count is {count}")
    return "the count is 0"


run(main)
