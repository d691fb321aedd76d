"""A log that is imported again under another method's name, and with a --run, raises open_methods.

Steps: a bug is resolved. Ann and Bob each import a new crash with --method asan. Ann imports her log again with --run and without --method, so the import names the method addresssanitizer.
Right: open_methods stays 1, as methods does, and as it does if she gives the method again (CONTROL). It is 2, so --open --min-methods 2 pages for one tool.
Promise: "--min-methods 2 to wait for a second tool" (docs/triage.md).
Cause: every open claim offers its method (internal/counting/resolves.go), and the node answers with the earlier claim only if the two differ in nothing but time and method.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *

CRASH = """=={0}==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x60{0}
#0 0x55aa000010{0} in main a.c:14
SUMMARY: AddressSanitizer: heap-buffer-overflow
"""


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        node = lab.nodes[0]
        await lab.up()

        async def imports(agent: int, crash: int, *flags: str) -> None:
            log = scratch / f"{crash}.log"
            log.write_text(CRASH.format(crash))
            await command(node, "import", str(log), "--project", "p", *flags, agent=agent)

        named = ("--method", "asan")
        await imports(0, 11, "--mine", *named)
        await command(node, "resolve", (await node.get("/v1/findings"))["findings"][0]["id"])
        await imports(0, 12, "--mine", *named)
        await imports(1, 13, "--mine", *named)
        await imports(0, 12, "--run", "nightly-12", *(named if CONTROL else ()))

        shown = (await node.get("/v1/findings"))["findings"][0]
        figure = ", ".join(f"{field} {shown[field]}" for field in ("open_count", "methods", "open_methods"))
        need(shown["open_methods"] == 1, figure)
    return figure


run(main)
