"""`retire --unreachable` on both sides of an even split empties the roster. Each node then acts as a lab of one, and `drain` passes with no other copy.

Promise: S1 and S2 (a 201 survives the loss of one disk); docs/operations.md: `drain` exits 0 once all is "flushed on two other hosts, or on every other in a
smaller lab", and "a retired node still hands over what it alone holds"; B7; "No answer from an old view".
Steps: two sites of two nodes lose their link. Each site's operator takes the other for dead, and runs `retire --unreachable --yes`. Neither is warned, as
half is not "most". The link comes back, and the retirements spread. An agent publishes on each node, and one node is drained.
Got: all four are `ready` at "0 of 0" with no warning, and never exchange a claim again. Each publish gets 201 `stored` on one disk, a count that should be 4
reads 1, and `drain` says that other hosts have everything. `retire NAME` of every node gets there too.
Right result: the nodes go on exchanging claims; or else they refuse reads, give no 201, and fail the drain. CONTROL=1 retires from one side only.
Cause: roster.Alone (mesh/roster/roster.go) is true of an empty roster, and nodes dial only the roster. Nothing keeps a retirement from taking its last node.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 4) as lab:
        a, b, c, d = lab.nodes
        await lab.up()
        split([a, b], [c, d])
        await asyncio.sleep(10)
        for node in (a,) if CONTROL else (a, c):
            await cli(node, "retire", "--unreachable", "--yes", "--authority", lab.root / "authority.key")
        split()
        await asyncio.sleep(25)
        replies = [await observe(n, "bug") for n in lab.nodes]
        drained = (await cli(b, "drain", "--timeout", "10s"))[0]
        try:
            await level(lab, 60)
        except Short:
            pass
        statuses = await lab.statuses()
        held = [s["claims"] for s in statuses]
        figure = (
            f"publishes gave {[(code, r.get('copies')) for code, r in replies]} (code, copies); drain exited {drained}; the nodes hold {held} of 4 claims, and are "
            f"{[(s['state'], s['connected'], s['roster']) for s in statuses]}"
        )
        need(
            held == [4] * 4
            or drained != 0
            and all(code != 201 for code, _ in replies)
            and all(s["state"] != "ready" for s in statuses),
            figure,
        )
    return figure


run(main)
