"""The guide's remedy for a duplicate node, "`drain` and stop one", never ends on one of the two.

Promise: docs/operations.md, "Warnings": `duplicate`; and "Retire a machine": drain exits 0 once two other hosts have everything.
Steps: a copy of a stopped node's folder runs at another address beside its original, in a healthy lab of four. Both are drained, for up to 40 s.
Got: one exits 0, and the other 3: "only n0002 has taken all that this node holds". Drained alone, that one was still waiting after 70 s. Nothing is lost.
Right: both exit 0.
Cause, by reading: Repair.Pull (mesh/repair/repair.go) picks its link by the peer's name, and NotePulled credits only the process that was pulled from.
CONTROL=1: the copy is not started.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


import copy


async def main(scratch):
    with make(scratch, 4) as lab:
        a = lab.nodes[0]
        await lab.up()
        await observe(a, "first")
        a.kill(signal.SIGTERM)
        twin = copy.copy(a)
        twin.idle, twin.dir, twin.api = [], a.dir.parent / "twin", a.api.replace("7400", "7600")
        subprocess.run(["cp", "-a", a.dir, twin.dir], check=True)
        settings = twin.dir / "settings.toml"
        settings.write_text(settings.read_text().replace(a.host, "127.0.1.9").replace("7400", "7600"))
        if not CONTROL:
            lab.nodes.append(twin)
        await lab.up()
        await asyncio.sleep(8)
        results = await asyncio.gather(
            *(cli(x, "drain", "--dir", x.dir, "--timeout", "40s") for x in lab.nodes if x.name == a.name)
        )
        figure = "; ".join(f"exit {code}: {out.strip().splitlines()[-1]}" for code, out in results)
        need(all(code == 0 for code, _ in results), figure)
    return figure


run(main)
