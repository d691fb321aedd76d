"""A claim that is dated just before an ongoing void, and published within it, is neither refused nor voided.

Steps: an agent sees a bug. A second later the operator voids it with --since now and an --until an hour ahead. The agent then publishes with the time of
its sighting. With CONTROL the sighting is a minute old.
Right: 422, or a count of 0.
Promise: "If the span has yet to end, that node refuses such claims until then" (void --help); "signs nothing that is dated outside it" (docs/reference/formats.md).
Cause: checkVoids (internal/publish/voided.go) returns early for any date within DateTolerance of now, though a void has no such tolerance.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        (node,) = lab.nodes
        seen = stamp(60 if CONTROL else 1)
        await authority(
            lab, node, "void", "agent", node.agents[0]["name"], "--since", "now", "--until", stamp(-3600)
        )
        code, _ = await observe(node, "bug", at=seen)
        count = (await counts(node, "bug")).get("exploitable", 0)
        figure = f"a claim published in the span under an earlier date got {code}, and counts {count}"
        need(count == 0, figure)
    return figure


run(main)
