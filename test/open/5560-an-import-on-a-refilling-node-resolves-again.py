"""An unchanged JSON Lines file that is imported again while its node refills is dated anew: its resolve closes a regression, and its sighting reopens a fixed bug.

Steps: a lab of three holds 40,000 claims. An agent imports a file with a sighting of one bug and a resolve of another. The first is then resolved, and the second
seen again. The agent's node gets a new disk, and the agent imports the same file as soon as the node answers. CONTROL waits until the node is ready.
Right: the first bug stays closed, and the second open. The import may wait or fail.
Promise: a line "keeps its date, and changes no count, until its file changes or is touched" (docs/import.md). A node with an empty disk catches up before it answers.
Cause: the importer looks for its earlier claims with stale=true, and takes a node that lacks them for proof that the file is new.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, _ = lab.nodes

        async def open_counts():
            await level(lab, 120)
            return [
                (await b.get(f"/v1/findings?subject={s}"))["findings"][0]["open_count"]
                for s in ("fixed", "regressed")
            ]

        await noise(b, 40000)
        first = await say(b, kind="observe", subject="regressed", verdict="exploitable")
        await level(lab, 120)
        file = scratch / "triage.jsonl"
        lines = [
            dict(kind="observe", subject="fixed", verdict="exploitable"),
            dict(kind="resolve", parents=[first]),
        ]
        file.write_text("".join(json.dumps(line) + "\n" for line in lines))
        made = json.loads(await command(a, "import", file, "--json"))["claims"]
        await level(lab)
        await say(b, kind="resolve", parents=[made[0]["id"]])
        await say(b, 1, kind="observe", subject="regressed", verdict="exploitable")
        need(await open_counts() == [0, 1], "harness: the wrong start")
        wipe(a)
        a.start()
        await until(a.status, 30, "harness: an answer")
        if CONTROL:
            await level(lab, 120)
        state = (await a.status())["state"]
        code, out = await cli(a, "import", file)
        fixed, regressed = await open_counts()
        figure = f"on a node that is {state} the import exits {code} with {out.strip()[:90]!r}; open_count of the fixed bug {fixed}, of the regression {regressed}"
        need((fixed, regressed) == (0, 1), figure)
    return figure


run(main)
