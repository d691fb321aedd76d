"""Importing an unchanged file again brings back a retracted observation, if an earlier line of the file is a retraction.

Steps: an agent corrects itself with a file of two lines: a retraction, and a new observation in that finding. Later it retracts
the new one too. Then the same file is imported again.
Right: the observation is skipped as withdrawn, as it is if it has a run or the first line is left out. The count stays 0.
Promise: "Importing again brings back nothing that you retracted or the authority voided." (docs/import.md)
"A line with no run or at stays withdrawn when its unchanged file is imported again." (CHANGELOG.md)
Cause: keyLine in internal/tools/importer/keys.go gives no key to a line that follows a retraction in its finding, and looks up
the history only if it has a run. If the node lacks that retraction's parent, this holds for every later line, in any finding.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

BUG = "libpng png_read_row"


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node, file = lab.nodes[0], scratch / "correction.jsonl"
        wrong = await say(node, kind="observe", subject=BUG, verdict="exploitable", body="on the wrong build")
        lines = [
            {"kind": "retract", "parents": [wrong]},
            {"kind": "observe", "subject": BUG, "verdict": "exploitable", "body": "on the right build"},
        ]
        file.write_text("".join(json.dumps(line) + "\n" for line in lines[CONTROL:]))
        await command(
            node, "retract", json.loads(await command(node, "import", file, "--json"))["claims"][-1]["id"]
        )
        need((await counts(node, BUG))["exploitable"] == 0, "harness: the retraction did not lower the count")
        _, said = await cli(node, "import", file)
        count = (await counts(node, BUG))["exploitable"]
        figure = f"the second import said {said.splitlines()[0]!r}, and the count went from 0 to {count}"
        need(count == 0, figure)
    return figure


run(main)
