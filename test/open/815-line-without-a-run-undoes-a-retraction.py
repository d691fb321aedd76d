"""Importing again brings back nothing that was retracted.

Steps: an agent imports a JSON line that has neither `run` nor `at`, retracts the claim, and imports the file again.
Got: count 1. Right: 0.
Cause: nothing in such a line tells it from a new observation in the same words, which must count.
CONTROL=1: the line has a `run`.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    line = dict(kind="observe", subject="bug", verdict="exploitable", run="job-17" if CONTROL else None)
    file = scratch / "claims.jsonl"
    file.write_text(json.dumps(line) + "\n")
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        first = json.loads(await command(node, "import", file, "--json"))["claims"][0]["id"]
        await command(node, "retract", first)
        await command(node, "import", file)
        count = (await counts(node, "bug"))["exploitable"]
        need(count == 0, f"count {count}")
    return f"count {count}"


run(main)
