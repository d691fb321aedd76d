"""Founders that are reinstalled from their bundles together take each other for the whole lab, and give 404 for a stored claim.

Promise: "No answer from an old view": a node with an empty disk catches up before it answers.
Steps: a lab of two founders grows to five, and a claim is stored. Both founders lose their disks, and are installed again from their
  bundles. They start cut off from the rest. NOSPLIT=1: nothing is cut off, and they are read from the moment they start.
Got: both are ready and empty at 2 of 2, and give 404. With NOSPLIT=1 that lasts under 0.2 s, and shows in about half of the runs.
Right: 503, or the claim.
Cause: all that they hold and hear is what they did on the lab's first day.
CONTROL=1: they keep `records/`, and lose only `data/`.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        (a, b), key = lab.nodes, ("--authority", lab.root / "authority.key")
        for n in (a, b):
            shutil.copytree(n.dir, scratch / n.name)
        await lab.up()
        (scratch / "members").write_text(
            "".join(f"j{i} 127.0.2.{i + 1}:{7501 + 2 * i} j{i}-a0\n" for i in range(3))
        )
        out = await command(
            a, "enrol", "node", "--members", scratch / "members", "--out", scratch / "bundles", "--json", *key
        )
        new = [
            Node(lab.binary, lab.root, e) for e in json.loads(out[out.index("{") :].splitlines()[0])["nodes"]
        ]
        lab.nodes += new
        for n in new:
            n.start()
        need(all([await ready(n, 20) for n in new]), "harness: the new nodes are not ready")
        code, claim = await observe(new[0], "s")
        need(code == 201, "harness: no 201")
        await asyncio.sleep(2)
        for n in (a, b):
            wipe(n)
            if not CONTROL:
                shutil.rmtree(n.dir)
                shutil.copytree(scratch / n.name, n.dir)
        if os.environ.get("NOSPLIT") != "1":
            split([a, b], new)
        await asyncio.sleep(6)
        a.start()
        b.start()
        wrong, end = [], now() + 8
        while now() < end:
            for n in (a, b):
                s = await n.status()
                if (
                    s.get("state") == "ready"
                    and s["connected"] == s["roster"]
                    and (await n.call(f"/v1/claims/{claim['id']}"))[0] == 404
                ):
                    wrong.append((now(), f"{s['connected']}/{s['roster']}"))
            await asyncio.sleep(0.01)
        need(
            not wrong,
            wrong and f"404 for a stored claim at {wrong[0][1]}, for {wrong[-1][0] - wrong[0][0]:.2f} s",
        )
    return "no read at full coverage missed the claim"


run(main)
