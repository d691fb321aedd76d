"""Agents that import one folder of crash logs at the same time each count as a witness. One after another they count 1.

Promise: the brief's "a rumour that passed through forty agents is not forty confirmations"; docs/import.md, "One report counts once", whose
  example is `echomem import crashes/*.log`. (Its sentence on forty agents speaks of one file.)
Steps: a fuzzer leaves 30 logs of one crash. Five agents, who ran nothing, each run the same `echomem import crashes/*.log` at once.
Got: a count of 2 or 3 in most rounds.
Right: 1, as when they take turns, or when the same reports are in one file.
Cause: internal/importer/publish.go dates each file's claims when it comes to that file, so each agent is first with some run. useFileRuns gives
  one file's runs one time to stop just this (journal/454), but not one command's. 5c23fcc did not cause it; its fix is partial.
CONTROL=1: they import one after another.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def crash(pid):
    """One report of AddressSanitizer, from the process with that id."""
    return (
        f"=={pid}==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x502000000020 at pc 0x4011d6 bp 0x7ffc10 sp 0x7ffc08\n"
        "READ of size 4 at 0x502000000020 thread T0\n    #0 0x4011d6 in copy_row /src/read.c:7\n    #1 0x401200 in main /src/read.c:20\n\n"
        "SUMMARY: AddressSanitizer: heap-buffer-overflow /src/read.c:7 in copy_row\n"
    )


SUBJECT = "png heap-buffer-overflow READ read.c copy_row < main"


async def main(scratch):
    files = [scratch / f"crash-{i:02}.log" for i in range(30)]
    for i, file in enumerate(files):
        file.write_text(crash(1000 + i))
    seen = []
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        for project in ("p0", "p1", "p2"):
            imports = [command(a, "import", *files, "--project", project, agent=i) for i in range(5)]
            if CONTROL:
                for one in imports:
                    await one
            else:
                await asyncio.gather(*imports)
            seen.append((await counts(a, SUBJECT.replace("png", project)))["reported"])
    need(set(seen) == {1}, f"counts {seen}")
    return f"counts {seen}"


run(main)
