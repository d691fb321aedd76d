"""Logs from before a resolve reopen "exploitable", and page, when other agents import them again and conclude from them.

Steps: Ann's two runs give two logs, which she imports. She observes "exploitable", and after the fix both findings are resolved.
Then Bob and Cy each import one of the old logs, are told that it is a copy, and derive "exploitable" from it. Nobody has run anything since the fix.
Right: the open count of "exploitable" stays 0, as that of "reported" does, and as it does if Ann concluded it from those logs.
Promise: "An old log that is imported again reopens nothing." (docs/triage.md). docs/reference/counting.md dates a run by its first report
"beneath the finding's standing claims and copies", which allows it, so the two pages disagree.
Cause: counting/resolves.go, lateness, dates a root's run only by the claims of the finding that is counted. The run's first report is in "reported".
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
        logs = [scratch / "a.log", scratch / "b.log"]
        for pid, log in enumerate(logs, 711):
            log.write_text(LOG.format(pid=pid))
        own = (await answer(ann, "import", *logs, "--project", "png"))["claims"]
        subject = (await ann.get(f"/v1/claims/{own[0]['id']}"))["subject"]
        how = ["derive", "--from", ",".join(c["id"] for c in own)] if CONTROL else ["observe"]
        verdict = await answer(ann, *how, subject, "exploitable")
        for finding in own[0]["finding"], verdict["finding"]:
            await command(ann, "resolve", finding, "--body", "fixed")
        await level(lab)
        for node, log in zip(others, logs):
            copy = (await answer(node, "import", log, "--project", "png"))["claims"][0]
            need(
                (await node.get(f"/v1/claims/{copy['id']}")).get("reason") == "copied",
                "harness: the import is no copy",
            )
            await command(node, "derive", subject, "exploitable", "--from", copy["id"])
        await level(lab)
        seen = {f["verdict"]: f["open_count"] for f in (await ann.get("/v1/findings"))["findings"]}
        need(
            seen == {"reported": 0, "exploitable": 0},
            f"nothing ran since the fix, and the open counts are {seen}",
        )
    return "old logs reopen nothing"


run(main)
