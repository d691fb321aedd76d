"""A lab of one node whose `manifest` is damaged refuses every read for good, though its log is whole and the other manifest is sound.

Steps: stop the only node cleanly. Spoil the `manifest` beside `data/`, and start it.
Right: it answers, as at de97a1f.
Promise: "the node's manifest is damaged; the next start writes it again" (ErrDamaged).
Cause: Judge sets Lost when the outer copy does not say what was flushed, and Blank is now `Lost && !Trusted`, however much the store
holds. A blank disk with no peer waits for `found --again`, which needs the authority's key. CONTROL spoils `data/manifest` instead.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        (node,) = lab.nodes
        await lab.up()
        claim = await stored(node, "the only claim")
        node.kill(signal.SIGTERM)
        path = node.dir / ("data/manifest" if CONTROL else "manifest")
        with open(path, "r+b") as file:
            file.write(b"\1" * path.stat().st_size)
        await serving(node)
        answer = await first_answer([node], f"/v1/claims/{claim}", 45)
        need(answer, f"no read in 45 s: {str((await node.status()).get('reason'))[:110]}")
    return "it answers"


run(main)
