"""A line may name the finding that an earlier line of its file makes.

Steps: an agent imports two lines. The first observes a new finding, and the second gives that finding's id.
Got: the second is refused. Right: both are published.
Cause: a node signs a whole batch before it stores any of it, and looks for a finding only in its store.
CONTROL=1: the node holds the finding already.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    finding = hashlib.sha256(b"echomem finding by verdict 1\n\0\0\0\3bugexploitable").hexdigest()
    lines = [
        dict(kind="observe", subject="bug", verdict="exploitable"),
        dict(kind="observe", finding=finding),
    ]
    file = scratch / "claims.jsonl"
    file.write_text("".join(json.dumps(line) + "\n" for line in lines))
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        if CONTROL:
            await say(node, **lines[0])
        await cli(node, "import", file)
        published = len((await node.get("/v1/claims"))["claims"]) - CONTROL
        said = f"{published} of 2 lines were published"
        need(published == 2, said)
    return said


run(main)
