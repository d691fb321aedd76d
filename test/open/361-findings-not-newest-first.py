"""Findings come in the order in which this node accepted them, not newest first, so nodes with one digest give different pages.

Promise: C28 ("they come newest first"), C2. api.md names an order of acceptance only for claims with `finding` or `agent`.
Steps: two nodes are split. One side makes 150 findings; 3 s later the other makes 5. Heal. GET /v1/findings on each.
Got: on the node that made the 5 newest, the first page is 100 of the older ones, and has none of the 5. The other node lists them first.
Ties under sort=count differ in the same way.
Right: the 5 newest come first on both.
Cause: internal/store/query/findings.go, source, and ranking.go, rank.compare: "newest" is the local seq of the finding's first claim.
CONTROL=1 has no split.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 2) as lab:
        await lab.up()
        a, b = lab.nodes
        if not CONTROL:
            split([a], [b])
        await batch(a, [dict(kind="observe", subject=f"old {k}", verdict="crash") for k in range(150)])
        await asyncio.sleep(3)
        await batch(b, [dict(kind="observe", subject=f"new {k}", verdict="crash") for k in range(5)])
        split()
        await level(lab)
        pages = [[f["subject"] for f in (await n.get("/v1/findings"))["findings"]] for n in (a, b)]
        newest = [sum(s.startswith("new") for s in page) for page in pages]
        figure = f"of the 5 newest findings, the first page has {newest[0]} on one node and {newest[1]} on the other; it starts with {pages[0][0]!r} and {pages[1][0]!r}"
        need(newest == [5, 5] and pages[0] == pages[1], figure)
        return figure


run(main)
