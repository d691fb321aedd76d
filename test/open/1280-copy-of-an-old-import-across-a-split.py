"""A copy of a log whose process may have gone on counts again, if 1a5a7f9 imported it and that claim is still on its way. Right: 1.

A dry run prints the claim that 1a5a7f9 made. CONTROL=1: both imports are of this version.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    log, old = scratch / "log", scratch / "old.jsonl"
    log.write_text(
        "==7==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x60\n#0 0x55aa00001014 in main a.c:3\n"
    )
    with make(scratch, 2) as lab:
        await lab.up()
        here, there = lab.nodes
        there.kill()
        old.write_text(await command(here, "import", log, "--project", "p", "--dry-run"))
        await command(here, "import", *([log, "--project", "p"] if CONTROL else [old]))
        here.kill()
        there.start()
        await until(there.status, 30, "an answer")
        await command(there, "import", log, "--project", "p")
        await lab.up(), await level(lab)
        got = [f["count"] for f in (await here.get("/v1/findings"))["findings"]]
    need(got == [1], f"one log counts {got}")
    return got


run(main)
