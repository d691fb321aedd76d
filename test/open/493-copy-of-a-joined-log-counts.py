"""An agent that only imports another's log makes a count of 2, and the author's retracted report comes back.

Promise: docs/import.md, "One report counts once", and "Importing again brings back nothing that you retracted"; B11.
Steps: one file has static png::peek and static gif::peek. Ada imports clang's and gcc's logs of each: two findings of 1, as is right. A line is added
to the source, and she imports gcc's new log of png::peek. It is equally like both, so it starts "peek < main". Bo, who ran nothing, imports her first gcc log.
Got: "peek < main" has 2. Right: every count is 1. With RETRACT=1 she retracts that first log's claim and imports it again herself: it is published.
Cause: 13062e6. importer/twins.go, subjectOf: one log's subject changes once a finding of its own name exists, and runs are compared only within a finding.
CONTROL=1: the line does not move.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from twins import *


async def main(scratch):
    log = crash_logs(scratch, TWO_PEEKS)
    logs = [log(cc, which) for cc in ("clang++", "g++") for which in ("png", "gif")]
    later = crash_logs(scratch, "\n" * (not CONTROL) + TWO_PEEKS)("g++", "png")
    with make(scratch, 1) as lab:
        await lab.up()
        n = lab.nodes[0]
        claims = json.loads(await command(n, "import", *logs, "--project", "p", "--json"))["claims"]
        await command(n, "import", later, "--project", "p")
        if os.environ.get("RETRACT"):
            await say(n, 0, kind="retract", parents=[claims[2]["id"]])
            again = json.loads(await command(n, "import", logs[2], "--project", "p", "--json"))
            need(again["published"] == 0, f"the retracted report was published again: {await findings(n)}")
        await command(n, "import", logs[2], "--project", "p", agent=1)
        got = await findings(n)
        need(max(got.values()) == 1, f"only Ada ran anything: {got}")
    return got


run(main)
