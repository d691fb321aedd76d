"""After a resolve from a fast clock, a batch's or file's own resolve hides the regression that follows it there.

Steps: a bug has a resolve that is dated 500 s ahead. Another agent imports one file: a sighting with a run, a resolve, and a sighting with a new run.
With CONTROL the first resolve has the right time.
Right: the bug is open, as it is when the three are sent one by one.
Promise: a wrong clock hides nothing that a node takes after it has heard the resolve (after_resolve, docs/reference/counting.md), and a file's lines keep their order.
Cause: the file's resolve is moved past the fast one. noteResolveHeard (internal/publish/heard.go) reads only the store's resolves,
so the last line gets the fast one's date as its after_resolve, and not that of the moved one in s.moved.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        (node,) = lab.nodes
        seen = dict(kind="observe", subject="bug", verdict="crashes")
        fixed = dict(kind="resolve", parents=[await say(node, 1, **seen)])
        await say(node, 2, **fixed, at=stamp(0 if CONTROL else -500))
        await asyncio.sleep(1.5)
        lines = [dict(seen, run="job-1"), fixed, dict(seen, run="job-2")]
        (scratch / "work.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))
        await command(node, "import", scratch / "work.jsonl")
        (finding,) = (await node.get("/v1/findings?subject=bug"))["findings"]
        figure = f"after a sighting, a resolve and a new sighting, the open count is {finding['open_count']}"
        need(finding["open_count"] == 1, figure)
    return figure


run(main)
