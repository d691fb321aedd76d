"""In a lab whose nodes are all retired, the node that is enrolled to end that state is a lab of one: ready, empty, and giving 201 for one disk.

Promise: docs/promises.md, "No answer from an old view"; docs/operations.md, "A node that refuses reads" (a new node answers once it has refilled).
Steps: four nodes hold 100 stored claims. Each side of an even split runs `retire --unreachable --yes`. The split heals, and all four are ready at
  "4 of 4". A new node is enrolled, as journal/155 advises, and started. The network is whole.
Got: it is ready at "1 of 1" with 0 claims, gives 404 for a stored claim, and 201 with one copy. About 10 s later the others reach it.
  A node that is rekeyed on an empty disk does the same, for a shorter time.
Right: 503 until it holds what the running nodes do.
Cause: internal/identity/view.go, newView, puts the retired nodes on the roster only while it would be empty. The newcomer's own joining address
  ends that, so it has nobody to wait for, and dials nobody. f5be178 did not cause it, but left it.
CONTROL=1: only one side retires the other.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 4) as lab:
        a, b, c, d = lab.nodes
        key = ("--authority", lab.root / "authority.key")
        await lab.up()
        ids = await batch(a, [dict(kind="observe", subject=f"s {i}", verdict="v") for i in range(100)])
        await level(lab)
        split([a, b], [c, d])
        await asyncio.sleep(13)
        for node in [a] if CONTROL else [a, c]:
            await command(node, "retire", "--unreachable", "--yes", *key)
        split()

        async def told():
            return [s["retired"] for s in await lab.statuses()] == [not CONTROL] * 2 + [True] * 2

        await until(told, 30, "harness: the retirements spread")
        await level(lab)
        out = await command(
            a,
            "enrol",
            "node",
            "fresh",
            "--peer",
            "127.0.1.9:7401",
            "--agents",
            "fresh-a",
            "--out",
            scratch / "new",
            "--json",
            *key,
        )
        entry = next(json.loads(line) for line in out.splitlines() if line.startswith("{"))["nodes"][0]
        new = Node(lab.binary, scratch, {**entry, "api": "http://127.0.1.9:7777"})
        settings = new.dir / "settings.toml"
        settings.write_text(re.sub(r"(?m)^api = .*", "api = '127.0.1.9:7777'", settings.read_text()))
        lab.nodes.append(new)
        await asyncio.sleep(2)
        new.start()
        need(await ready(new, 40), "harness: the new node is not ready")
        status, (read, _) = await new.status(), await new.call(f"/v1/claims/{ids[0]}")
        code, claim = await observe(new, "z")
        figure = (
            f"the new node is ready at {status['connected']} of {status['roster']} with {status['claims']} of 100 claims; "
            f"a stored claim reads {read}; a publish gets {code}, copies {claim.get('copies')}"
        )
        need(read == 200, figure)
    return figure


run(main)
