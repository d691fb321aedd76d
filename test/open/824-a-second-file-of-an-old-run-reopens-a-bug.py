"""A job's second log, which is from before the resolve and is imported after it, reopens the bug.

Right: the open count is 0, as it is with CONTROL, which imports the first log again.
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
        first, second = crash_log(scratch, 711), crash_log(scratch, 712)
        claim = await imported(node, first, "--run", "job-17")
        await command(node, "resolve", claim["finding"])
        await imported(node, first if CONTROL else second, "--run", "job-17")
        found = (await node.get("/v1/findings/" + claim["finding"]))["open_count"]
        figure = f"open_count is {found}"
        need(found == 0, figure)
    return figure


run(main)
