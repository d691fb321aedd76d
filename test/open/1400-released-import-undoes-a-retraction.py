"""The import of 1a5a7f9 brings back a log that this version imported at level 3, and that was then retracted.

Promise: importing again brings back nothing that you retracted, or that the authority voided.
Steps: an agent imports the log of a process that goes on after an error, and retracts that. It imports the log again with 1a5a7f9.
Got: count 1. Right: 0, with the fault skipped as withdrawn.
Cause: 1a5a7f9 sends no key, and looks for a withdrawn claim by its run, which is now the process's.
CONTROL=1: both imports are of 1a5a7f9.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
os.environ.setdefault("RELEASED", "1a5a7f9")
from faults import *


async def main(scratch):
    older, log = released(scratch) / "echomem", scratch / "log"
    log.write_text(
        "==7==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x60\n#0 0x55aa00001014 in main a.c:3\n"
    )
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        node.binary = older if CONTROL else lab.binary  # from here on, only that of the commands
        [first] = json.loads(await command(node, "import", log, "--project", "p", "--json"))["claims"]
        await command(node, "retract", first["id"])
        node.binary = older
        await command(node, "import", log, "--project", "p")
        count = (await node.get(f"/v1/findings/{first['finding']}"))["count"]
    need(count == 0, f"the retracted log counts {count}")
    return "the retracted log stayed out"


run(main)
