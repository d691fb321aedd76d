"""Two agents each run a scanner, whose reports have the same bytes, and the second is dismissed as a copy.

Right: the count is 2, as it is with CONTROL, where each gives a --run. A true copy looks the same, so no fix is known.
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
        result = {
            "ruleId": "nullPointer",
            "level": "error",
            "message": {"text": "Null pointer"},
            "locations": [place],
        }
        for agent in (0, 1):
            report = scratch / f"{agent}.sarif"
            report.write_text(
                json.dumps(
                    {
                        "version": "2.1.0",
                        "runs": [{"tool": {"driver": {"name": "Cppcheck"}}, "results": [result]}],
                    }
                )
            )
            claim = await imported(
                node, report, *(("--run", f"scan-{agent}") if CONTROL else ()), agent=agent
            )
        found = (await node.get("/v1/findings/" + claim["finding"]))["count"]
        figure = f"count is {found}"
        need(found == 2, figure)
    return figure


run(main)
