"""One log counts 2 if its copy is imported before its author imports it with --run.

Right: the count is 1, as it is with CONTROL, where the author is first.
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
        log, imports = crash_log(scratch, 711), [(1, ()), (0, ("--run", "job-17"))]
        for agent, flags in reversed(imports) if CONTROL else imports:
            claim = await imported(node, log, *flags, agent=agent)
        found = (await node.get("/v1/findings/" + claim["finding"]))["count"]
        figure = f"count is {found}"
        need(found == 1, figure)
    return figure


run(main)
