"""Three agents import one file: under --run, plainly, and under that --run. When the first retracts, the count rises to 2. Right: 1. CONTROL=1: the plain copy comes last."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

REPORT = {
    "version": "2.1.0",
    "runs": [
        {
            "tool": {"driver": {"name": "Cppcheck"}},
            "results": [
                {
                    "ruleId": "nullPointer",
                    "message": {"text": "Null pointer"},
                    "locations": [
                        {"physicalLocation": {"artifactLocation": {"uri": "a.c"}, "region": {"startLine": 3}}}
                    ],
                }
            ],
        }
    ],
}


async def main(scratch):
    (scratch / "scan.sarif").write_text(json.dumps(REPORT))
    with make(scratch, 1) as lab:
        await lab.up()
        node, job, ids = lab.nodes[0], ["--run", "job-17"], []
        for agent, flags in enumerate([job, job, []] if CONTROL else [job, [], job]):
            out = await command(
                node, "import", scratch / "scan.sarif", "--project", "p", "--json", *flags, agent=agent
            )
            ids.append(json.loads(out)["claims"][0]["id"])
        before = (await node.get("/v1/findings"))["findings"][0]["count"]
        await command(node, "retract", ids[0])
        after = (await node.get("/v1/findings"))["findings"][0]["count"]
        got = f"one file of one job: count {before}, and {after} once its first importer has retracted"
        need((before, after) == (1, 1), got)
    return got


run(main)
