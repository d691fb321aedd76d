"""A revocation that is repeated across a split, as the guide advises, later withdraws the name's new, honest claims for good.

Promise: O21; "a revoked name can be enrolled again, through a node that has the revocation", "run the command there too" (Withdraw claims).
Steps: in a split, revoke an agent on one side and then on the other. Enrol it again on the first side. It observes. Heal.
Got: the count falls from 2 to 1, and the new token gets 403.
Right: 2 and 201, as with 6bb436f; or the guide says that the enrolment must wait for the heal.
Cause: 516b7fb: an enrolment follows only the first revocation, so the second covers it (identity/view.go, covers). Caused by the fix.
CONTROL=1: it is revoked on one side only.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        key, name = ("--authority", lab.root / "authority.key"), a.agents[1]["name"]
        await observe(b, "s")
        await level(lab)
        split([a, b], [c])
        await asyncio.sleep(4)
        await command(a, "revoke", "agent", name, *key)
        if not CONTROL:
            await command(c, "revoke", "agent", name, *key)  # "at once if you run the command there too"
        out = await command(
            a, "enrol", "agent", name, "--node", a.name, "--replace", "--out", scratch / "new", *key
        )
        shutil.copy(scratch / "new" / f"{name}.key", a.dir / "agents")
        a.agents[1]["token"] = re.search(r"ECHOMEM_TOKEN=(\w+)", out)[1]
        await asyncio.sleep(2)
        code, claim = await observe(a, "s", 1)
        before = await counts(a, "s")
        need(code == 201 and before == {"exploitable": 2}, f"harness: {code} {before}")
        split()
        await level(lab)
        after, (code, _) = await counts(a, "s"), await observe(a, "t", 1)
        figure = f"the count was {before} and after the heal is {after}; the new token gets {code}"
        need(after == before and code == 201, figure)
    return figure


run(main)
