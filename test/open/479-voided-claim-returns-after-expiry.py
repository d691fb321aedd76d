"""Importing again brings back nothing that the authority voided.

Steps: an agent imports a log, and the authority voids it. The claim expires. The agent imports the log again.
Got: count 1. Right: 0, with the fault skipped as withdrawn.
Cause: only the voided claim says which run the void covered, and it has gone.
CONTROL=1: nothing expires.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        a, log, key = lab.nodes[0], scratch / "log", lab.root / "authority.key"
        log.write_text("==7==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x52 in main a.c:3\n")
        [first] = json.loads(await command(a, "import", log, "--project", "p", "--json"))["claims"]
        name = a.agents[0]["name"]
        await command(a, "void", "agent", name, "--since", "1h", "--until", "now", "--authority", key)

        async def dropped():
            await observe(a, f"young {time.time()}")
            return (await a.call(f"/v1/claims/{first['id']}"))[0] == 410

        if not CONTROL:
            await retain(lab, "--claims", 1, "--at-least", "2s", "--step", "1s")
            await until(dropped, 90, "harness: no drop")
        await command(a, "import", log, "--project", "p")
        got = await counts(a, "p SEGV a.c main")
    need(not got.get("reported"), f"after the second import the counts are {got}")
    return "the voided fault stayed out"


run(main)
