"""Crashes in Reader::get and Writer::get, in one anonymous namespace and with the same callers, are one finding with two witnesses.

Right: the count is 1, as it is with CONTROL, where the second is in Writer::put.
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
        claim = await imported(node, crash_log(scratch, 711, "(anonymous namespace)::Reader::get(int)"))
        await imported(
            node,
            crash_log(
                scratch,
                712,
                "(anonymous namespace)::Writer::put(int)"
                if CONTROL
                else "(anonymous namespace)::Writer::get(int)",
                40,
            ),
            agent=1,
        )
        found = (await node.get("/v1/findings/" + claim["finding"]))["count"]
        figure = f"count is {found}"
        need(found == 1, figure)
    return figure


run(main)
