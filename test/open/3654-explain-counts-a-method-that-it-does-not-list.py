"""The page and `explain` say "2 methods" beside witnesses that show one.

Steps: one agent observes with a method. Another observes with none, and then with a second. CONTROL leaves out the claim with none.
Right: the witnesses show as many methods as the finding counts.
Cause: a guess: a witness is shown by its first claim, but counted by the first method that it names.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        finding = (await observe(node, "png", method="asan"))[1]["finding"]
        if not CONTROL:
            await observe(node, "png", 1)
        await observe(node, "png", 1, method="libfuzzer")
        answer = await node.get(f"/v1/findings/{finding}/explain")
        shown = {w["method"] for w in answer["witnesses"] if w.get("method")}
        figure = f"{answer['finding']['methods']} methods, and the witnesses show {sorted(shown)}"
        need(len(shown) == answer["finding"]["methods"], figure)
    return figure


run(main)
