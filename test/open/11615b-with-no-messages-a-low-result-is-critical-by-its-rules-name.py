"""A scanner rates its rule "double-free" 2.0, since it is nearly always wrong. Its report is imported with `--no-messages`, and `next` offers the result before a high finding.

Promise: "SARIF's security-severity wins over its level: critical from 9, high from 7, medium from 4, and else low" (docs/triage.md).
Cause: under --no-messages internal/tools/importer/report.go states no severity, so internal/severity/severity.go:Of rates the subject's words as a crash's.
With CONTROL the import leaves that flag out.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def offered(node, between):
    """What `next` offers, with a finding that states a severity as the mark."""
    await command(node, "observe", "mark", "reported", "--body", f"Severity: {between}")
    out = await command(node, "next", "--verdict", "reported", "--limit", "10", "--json", agent=1)
    return [finding["subject"] for finding in json.loads(out.splitlines()[0])["findings"]]


def result(rule, line, **more):
    place = {"physicalLocation": {"artifactLocation": {"uri": "src/read.c"}, "region": {"startLine": line}}}
    return {"ruleId": rule, "message": {"text": "See the rule."}, "locations": [place], **more}


async def main(scratch: Path) -> str:
    rule = "double-free"
    tool = {
        "driver": {"name": "rowscan", "rules": [{"id": rule, "properties": {"security-severity": "2.0"}}]}
    }
    (scratch / "scan.sarif").write_text(
        json.dumps({"version": "2.1.0", "runs": [{"tool": tool, "results": [result(rule, 16)]}]})
    )
    with make(scratch, 1) as lab:
        await lab.up()
        await command(
            lab.nodes[0],
            "import",
            scratch / "scan.sarif",
            "--project",
            "png",
            "--mine",
            *() if CONTROL else ("--no-messages",),
        )
        order = await offered(lab.nodes[0], "high")
    need(order[0] == "mark", f"a result with a score of 2.0 comes before a high finding: {order}")
    return "the high finding comes first"


run(main)
