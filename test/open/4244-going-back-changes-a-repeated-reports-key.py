"""A report that is under way when the pager goes back to de97a1f comes again under another ECHOMEM_REPORT, so the receiver pages twice.

Steps: kill `watch --state --exec` during a report. Start de97a1f's pager on the same file.
Right: the repeat has the same key, or the old pager refuses the file.
Promise: a report that is made again keeps its key, which the recipe sends as Idempotency-Key (docs/operations.md).
Cause: keyOf (tools/notify/pager.go) adds a digest to the key if the file has "digests". de97a1f ignores that field, and makes the key without it.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch):
    with make(scratch, 1) as lab:
        await lab.up()
        a, keys = lab.nodes[0], scratch / "keys"
        await observe(a, "bug", 0), await observe(a, "bug", 1)
        watch = ("watch", "--state", scratch / "state", "--limit", "1", "--exec")
        await cli(a, *watch, f"echo $ECHOMEM_REPORT >> {keys}; kill -9 $PPID")
        if not CONTROL:
            a.binary = os.environ["ECHOMEM_BEFORE"]
        await command(a, *watch, f"echo $ECHOMEM_REPORT >> {keys}")
        first, second = keys.read_text().split()
        need(first == second, f"one report came with two keys: ...{first[-42:]} and ...{second[-30:]}")
    return "the report kept its key"


run(main)
