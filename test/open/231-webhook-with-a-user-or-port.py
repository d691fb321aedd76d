"""A webhook token that reads as words is published if its address has a user, or a port after a bare host. CONTROL=1: it has neither."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    hosts = ["hooks.example", "hooks"] if CONTROL else ["bob:pw@hooks.example", "hooks:8080"]
    results = [
        {
            "ruleId": f"r{i}",
            "message": {"text": f"posts to https://{host}/open-sesame"},
            "locations": [{"physicalLocation": {"artifactLocation": {"uri": "a.c"}}}],
        }
        for i, host in enumerate(hosts)
    ]
    report = {"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "t"}}, "results": results}]}
    (scratch / "a.sarif").write_text(json.dumps(report))
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        await command(node, "import", scratch / "a.sarif", "--project", "p")
        bodies = [c["body"] for c in (await node.get("/v1/claims"))["claims"]]
        need("sesame" not in str(bodies), f"published: {bodies}")
    return bodies


run(main)
