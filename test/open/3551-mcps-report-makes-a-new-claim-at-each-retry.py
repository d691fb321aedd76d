"""MCP's `report` makes another claim each time that it is called with the same arguments.

Steps: call `report` three times on one unchanged log, in one session, as a host does that has timed out.
Right: one claim, whose id each call gives, as with `observe`.
Promise: "While the server runs, a call with the same arguments gives the same claim, so a retry adds nothing." (docs/agents.md)
Cause: importReport in internal/tools/mcp/report.go takes no pin, so the importer dates each call anew.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *
from mcp_agent import Agent

LOG = """==4711==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x602000000015 at pc 0x55d1 bp 0x7ffc sp 0x7ffd
WRITE of size 1 at 0x602000000015 thread T0
    #0 0x55d1c0de1234 in copy_row /src/png/read.c:16:3
    #1 0x55d1c0de2345 in read_header /src/png/read.c:40:5
    #2 0x55d1c0de3456 in main /src/png/main.c:9:2

SUMMARY: AddressSanitizer: heap-buffer-overflow /src/png/read.c:16:3 in copy_row
==4711==ABORTING
"""


async def main(scratch: Path) -> str:
    (scratch / "asan.log").write_text(LOG)
    with make(scratch, 1) as lab:
        await lab.up()
        with Agent(lab.nodes[0], scratch) as agent:
            if CONTROL:
                ids = {
                    agent.call(
                        "observe", subject="png", verdict="reported", evidence=[{"uri": "s3://asan.log"}]
                    )["id"]
                    for _ in range(3)
                }
            else:
                ids = {
                    c["id"]
                    for _ in range(3)
                    for c in agent.call("report", file="asan.log", project="png")["claims"]
                }
        held = (await lab.nodes[0].status())["claims"]
        figure = f"three equal calls gave {len(ids)} ids, and the node holds {held} claims"
        need(len(ids) == held == 1, figure)
    return figure


run(main)
