"""Two excerpts of one process's log, with no report in common, count twice. Right: 1."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

HEADING = "==7==ERROR: LeakSanitizer: detected memory leaks\n"
LEAK = "Direct leak of {} byte(s) in 1 object(s) allocated from:\n    #0 0x55aa00001010 in main png.c:3\n"


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent, size in enumerate([64, 32]):
            (scratch / "part.log").write_text(HEADING + LEAK.format(size))
            await command(node, "import", scratch / "part.log", "--project", "png", agent=agent)
        got = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
        need(list(got.values()) == [1], f"one run of one process: {got}")
    return got


run(main)
