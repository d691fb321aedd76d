"""No secret of a URL is published.

Steps: a result's location ends in a token of 10 lower-case letters that can be spoken, and nothing in it names a webhook.
Got: the token is in the subject. Right: it is masked.
Cause: nothing tells it from a page's name (internal/sarif/uri.go, mayBeToken).
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    where = {"physicalLocation": {"artifactLocation": {"uri": "https://a.example/in/kovatelumi"}}}
    report = json.dumps(
        {
            "version": "2.1.0",
            "runs": [
                {
                    "tool": {"driver": {"name": "T"}},
                    "results": [{"ruleId": "R", "message": {"text": "m"}, "locations": [where]}],
                }
            ],
        }
    )
    with make(scratch, 1) as lab:
        await lab.up()
        for agent, (text, *flags) in enumerate([[report]]):
            (scratch / "file").write_text(text)
            await cli(lab.nodes[0], "import", scratch / "file", "--project", "p", *flags, agent=agent)
        got = {f["subject"]: f["count"] for f in (await lab.nodes[0].get("/v1/findings"))["findings"]}
    need(got and "kovatelumi" not in str(got), f"{got}")
    return got


run(main)
