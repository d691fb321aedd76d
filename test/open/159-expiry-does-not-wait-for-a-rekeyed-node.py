"""A drop does not wait for a node that is being rekeyed, so two witnesses expire well within the grace.

Promise: docs/expiry.md ("A node is down or cut off: the lab waits for it, for a grace"), and "Rekey a node" ("what it alone holds waits for
  the new key. The node stays on the roster meanwhile"). Brief: a real second finding is not dismissed.
Steps: four nodes, --at-least 5s, --grace 45s, and the first grace is over. One node is cut off; an agent on it and one elsewhere observe the
  same thing. The node is rekeyed. 20 s later it gets its new bundle, keeps data/, and the split heals.
Got: the finding is gone from every node.
Right: a count of 2, which --keep-count keeps.
Cause: b2a064e signs the new address as `joining`, the new key has no watermark, and mesh/cuts/cuts.go, allMarked, takes such a node for absent
  at once. The fix is incomplete; before it the node left the roster.
CONTROL=1: the same absence and restart, with no rekeying.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 4) as lab:
        await lab.up()
        *rest, away = lab.nodes

        async def traffic(seconds):
            for _ in range(seconds * 2):
                await observe(rest[1], f"other {random.random()}")
                await asyncio.sleep(0.5)

        await retain(lab, "--claims", 1, "--at-least", "5s", "--step", "1s", grace="45s")
        await traffic(52)
        need((await away.status())["horizon"], "harness: nothing expires")
        split(rest, [away])
        began = now()
        await asyncio.sleep(1)
        for code, _ in await asyncio.gather(observe(rest[0], "libfoo"), observe(away, "libfoo")):
            need(code in (201, 202), f"harness: a witness got {code}")
        if not CONTROL:
            await command(
                rest[0],
                "enrol",
                "node",
                away.name,
                "--peer",
                f"{away.host}:{urlsplit(away.api).port + 1}",
                "--agents",
                ",".join(x["name"] for x in away.agents),
                "--replace",
                "--out",
                scratch / "new",
                "--authority",
                lab.root / "authority.key",
            )
        await traffic(20)
        away.kill(signal.SIGTERM)
        if not CONTROL:
            (scratch / "new" / away.name / "settings.toml").unlink()
            subprocess.run(
                ["cp", "-a", "--remove-destination", f"{scratch}/new/{away.name}/.", away.dir], check=True
            )
            for agent in away.agents:
                agent["token"] = json.loads((away.dir / "agents" / f"{agent['name']}.key").read_text())[
                    "token"
                ]
        split()
        await lab.up()
        apart = now() - began
        await traffic(55)
        await level(lab)
        got = [(await counts(n, "libfoo")).get("exploitable", 0) for n in lab.nodes]
        figure = f"after {apart:.0f} s apart, with a grace of 45 s, the counts are {got}"
        need(got == [2] * 4, figure)
    return figure


run(main)
