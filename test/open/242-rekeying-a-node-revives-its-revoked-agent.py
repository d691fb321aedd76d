"""`enrol node --members FILE --replace` gives a revoked agent a working token, without a word.

Promise: O21; 516b7fb ("keep rights ended through rekeying"). The manual does let a revoked name be enrolled again, so this is a judgement, as 213 was.
Steps: revoke an agent, then rekey its node from the members file, by "Rekey a node" (also the guide's step for non-founders after a restore).
Got: the agent publishes with 201, and the count goes from 1 back to 2.
Right: it stays revoked, or enrol refuses or names it.
Cause: cluster/bundle.go, enrolAsBefore, keeps ReadOnly but not Revoked. The fixes of 212 and 213 miss this path; they did not cause it.
CONTROL=1: no rekeying.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        key, bad = ("--authority", lab.root / "authority.key"), c.agents[1]["name"]
        await observe(a, "s"), await observe(c, "s", 1)
        await level(lab)
        await command(a, "revoke", "agent", bad, *key)
        await level(lab)
        need(await counts(a, "s") == {"exploitable": 1}, "harness: the revocation did nothing")
        if not CONTROL:
            (scratch / "members.txt").write_text(
                f"{c.name} {c.host}:{urlsplit(c.api).port + 1} {' '.join(x['name'] for x in c.agents)}\n"
            )
            code, out = await cli(
                a,
                "enrol",
                "node",
                "--members",
                scratch / "members.txt",
                "--replace",
                "--out",
                scratch / "new",
                *key,
            )
            print(out)
            if code or bad in out:
                return "enrol refused, or named the revoked agent"
            c.kill(signal.SIGTERM)
            shutil.copytree(scratch / "new" / c.name, c.dir, dirs_exist_ok=True)
            for agent in c.agents:
                agent["token"] = json.loads((c.dir / "agents" / f"{agent['name']}.key").read_text())["token"]
            await lab.up()
        code, _ = await observe(c, "s", 1)
        await level(lab)
        figure = f"the revoked agent's publish got {code}, and the count is {await counts(a, 's')}"
        need(code in (401, 403), figure)
    return figure


run(main)
