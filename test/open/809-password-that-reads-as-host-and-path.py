"""A password with an unescaped @, a domain and a slash reads as a host and a path, and its end is published. Right: masked. CONTROL=1: it has no domain."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SECRET = "quince"
STARTS = ["ab@c/" if CONTROL else "ab@c.example/"]


async def main(scratch):
    results = [
        {
            "ruleId": "unpinned-download",
            "message": {"text": f"Fetches https://deploy:{start}{SECRET}@files.example with no checksum"},
            "locations": [
                {
                    "physicalLocation": {
                        "artifactLocation": {"uri": "composer.json"},
                        "region": {"startLine": i + 1},
                    }
                }
            ],
        }
        for i, start in enumerate(STARTS)
    ]
    report = {"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "lint"}}, "results": results}]}
    (scratch / "scan.sarif").write_text(json.dumps(report))
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        await command(node, "import", scratch / "scan.sarif", "--project", "p")
        got = [c["body"] for c in (await node.get("/v1/claims"))["claims"]]
        need(SECRET not in str(got), f"published: {got}")
    return got


run(main)
