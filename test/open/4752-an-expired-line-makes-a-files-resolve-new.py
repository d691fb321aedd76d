"""Under a policy, a second import of an unchanged file closes a regression, once the file's lone observation has expired.

Steps: a file has an observation of one finding, and a resolve of another. Import it. Two agents see that bug come back. The lone observation
expires, and the resolve stays. Import the file again. No line is refused. CONTROL sets no policy.
Right: the bug stays open.
Promise: a line "keeps its date, and changes no count, until its file changes or is touched" (docs/import.md).
Cause: begin, in internal/tools/importer/earlier.go, takes a file for new if its first four keyed lines are not held, as after they expire.
Since 8743fb44 it no longer looks for the other lines then, and repeatIfMade makes the resolve anew, though it finds the earlier one.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


def seen(subject, **more):
    return {"kind": "observe", "subject": subject, "verdict": "exploitable", **more}


def write(file, *lines):
    file.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return file


async def numbers(node, finding):
    f = await node.get(f"/v1/findings/{finding}")
    return f["count"], f["open_count"]


async def imported(node, *args, agent=0):
    out = (await cli(node, "import", *args, "--json", agent=agent))[1]
    return json.JSONDecoder().raw_decode(out[out.index('{"') :])[0]["claims"]


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        [a] = lab.nodes
        bug = [(await observe(a, "bug", agent))[1]["finding"] for agent in (1, 2)][0]
        file = write(scratch / "day.jsonl", seen("something else"), {"kind": "resolve", "finding": bug})
        await imported(a, file)
        for agent in 1, 2:
            await observe(a, "bug", agent, body="it is back")
        if not CONTROL:
            await short_policy(lab)
            await pass_horizon([a])
            await pass_horizon([a])
            need(await counts(a, "something else") == {}, "harness: the lone claim has not expired")
        before = await numbers(a, bug)
        await imported(a, file)
        after = await numbers(a, bug)
        figure = f"the regression's count and open count are {before} before the second import, and {after} after it"
        need(before == after == (2, 2), figure)
    return figure


run(main)
