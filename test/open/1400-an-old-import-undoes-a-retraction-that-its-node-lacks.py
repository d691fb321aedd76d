"""The import of 0.3.0 undoes a retraction that its node has not yet heard of.

Steps: import a log, and retract it. The node comes back cut off, with an empty disk. Import the log with 0.3.0, and heal.
Right: the count stays 0, as it does with CONTROL, where this release imports.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch: Path) -> str:
    log = scratch / "asan.log"
    log.write_text(
        "==7==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x60\n#0 0x55aa00001014 in main a.c:3\nSUMMARY: AddressSanitizer: heap-buffer-overflow\n"
    )
    with make(scratch, 3) as lab:
        await lab.up()
        a, *rest = lab.nodes
        (claim,) = json.loads(await command(a, "import", log, "--project", "png", "--json"))["claims"]
        await command(a, "retract", claim["id"])
        await level(lab)
        a.kill()
        wipe(a)
        split([a], rest)
        a.start()
        await until(a.status, 10, "harness: the node's start")
        a.binary = a.binary if CONTROL else os.environ["ECHOMEM_RELEASED"]
        await cli(a, "import", log, "--project", "png")
        split()
        await level(lab)
        count = (await a.get("/v1/findings/" + claim["finding"]))["count"]
        figure = f"the count is {count}"
        need(count == 0, figure)
    return figure


run(main)
