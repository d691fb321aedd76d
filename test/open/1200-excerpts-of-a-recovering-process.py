"""Two excerpts of one process's log count twice, if it went on after an error (halt_on_error=0). Right: 1."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

REPORT = """==7==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x6020000000{0} at pc 0x55aa000010{0}
READ of size 1 at 0x6020000000{0} thread T0
    #0 0x55aa000010{0} in main png.c:{0}
SUMMARY: AddressSanitizer: heap-buffer-overflow
"""


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent, line in enumerate([14, 15]):
            (scratch / "part.log").write_text(REPORT.format(line))
            await command(node, "import", scratch / "part.log", "--project", "png", agent=agent)
        got = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
        need(list(got.values()) == [1], f"one run of one process: {got}")
    return got


run(main)
