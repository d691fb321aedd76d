"""Two agents import the same two logs of one crash, with a command for each, and each is first with one. That should count once."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    logs = [scratch / "first.log", scratch / "second.log"]
    for pid, log in enumerate(logs, 7):
        log.write_text(
            f"=={pid}==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n"
            "    #0 0x51 in main /w/a.c:30\nSUMMARY: AddressSanitizer: SEGV\n"
        )
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent, log in ((0, logs[0]), (1, logs[0]), (1, logs[1]), (0, logs[1])):
            await command(node, "import", log, "--project", "png", agent=agent)
        found = [f["count"] for f in (await node.get("/v1/findings?prefix=png"))["findings"]]
        figure = f"the counts are {found}"
        need(found == [1], figure)
    return figure


run(main)
