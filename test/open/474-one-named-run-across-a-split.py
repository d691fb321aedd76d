"""Observations with the same --run count once.

Steps: the lab is split in halves. On each side an agent imports another log of one job, with the same --run. The split heals.
Got: count 2. Right: 1.
Cause: each node says that the name stands, so each importer also observes under its file's own run, and that claim stands by itself.
CONTROL=1: there is no split.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 4) as lab:
        await lab.up()
        a, b, c, d = lab.nodes
        if not CONTROL:
            split([a, b], [c, d])
        for pid, node in enumerate([a, d]):
            (scratch / "log").write_text(
                f"=={pid}==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n    #0 0x52 in main /w/a.c:30\n"
            )
            await command(node, "import", scratch / "log", "--project", "p", "--run", "job-17")
            if CONTROL:
                await level(lab)
        split()
        await level(lab)
        got = [f["count"] for f in (await a.get("/v1/findings"))["findings"]]
    need(got == [1], f"two imports with one --run give counts of {got}")
    return got


run(main)
