"""Agents that conclude from their own crashes are dismissed as copiers, if somebody who copied their logs concluded first.

Steps: Bob and Cy each crash the program, and import their own logs. Ann imports both logs, is told that they are copies, and derives
"exploitable" from the two. Then Bob and Cy each derive "exploitable" from their own observation.
Right: "exploitable" counts 2, as "reported" does, and as it does if Ann concludes last. It counts 1, that one is Ann, who ran nothing,
and Bob and Cy are told that they copied her. So the default pager stays silent.
Promise: a conclusion stands unless "it only copies a run that another origin reported first" (docs/concepts.md); they reported their runs first.
"If a real second finding is dismissed as an echo, it misses real exploits." (the project's aims). docs/reference/counting.md's rule allows it, so the pages disagree.
Cause: counting/runs.go, judge, gives a run to the first claim that uses it in the finding that is counted, though that claim's root is
a copy in its own finding. As in 3350, the roots' own finding is never asked.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

LOG = """=={pid}==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x602000{pid}018 at pc 0x7f11 bp 0x7ffd sp 0x7ffc
WRITE of size 9 at 0x602000{pid}018 thread T0
    #0 0x55f6 in read_header src/read.c:9
    #1 0x55f7 in main src/main.c:27
"""


async def answer(node, *args, agent=0):
    return json.loads((await command(node, *args, "--json", agent=agent)).splitlines()[0])


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        ann, *others = lab.nodes
        logs, own = [scratch / "bob.log", scratch / "cy.log"], []
        for pid, (node, log) in enumerate(zip(others, logs), 711):
            log.write_text(LOG.format(pid=pid))
            own.append((await answer(node, "import", log, "--project", "png"))["claims"][0]["id"])
        await level(lab)
        copies = [
            await ann.get(f"/v1/claims/{c['id']}")
            for c in (await answer(ann, "import", *logs, "--project", "png"))["claims"]
        ]
        need([c.get("reason") for c in copies] == ["copied"] * 2, "harness: Ann's imports are no copies")
        subject = copies[0]["subject"]
        turns = [(ann, ",".join(c["id"] for c in copies)), *zip(others, own)]
        for node, parents in reversed(turns) if CONTROL else turns:
            await command(node, "derive", subject, "exploitable", "--from", parents)
            await level(lab)
        seen = await counts(ann, subject)
        need(
            seen == {"reported": 2, "exploitable": 2},
            f"two agents concluded from crashes of their own, and the counts are {seen}",
        )
    return "both count"


run(main)
