"""An import publishes a password that nothing in a report's message calls one.

Right: the claim lacks it, as with CONTROL, where the message says `password=`.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        place = {"physicalLocation": {"artifactLocation": {"uri": "src/read.c"}, "region": {"startLine": 9}}}
        text = "Tried admin with " + "password=" * CONTROL + "marzipanotter"
        result = {"ruleId": "nullPointer", "level": "error", "message": {"text": text}, "locations": [place]}
        report = scratch / "scan.sarif"
        report.write_text(
            json.dumps(
                {
                    "version": "2.1.0",
                    "runs": [{"tool": {"driver": {"name": "Cppcheck"}}, "results": [result]}],
                }
            )
        )
        shown = "marzipanotter" in json.dumps(await imported(node, report))
        figure = "the password is published" if shown else "the password is hidden"
        need(not shown, figure)
    return figure


run(main)
