"""A machine that freezes, clocks and all, for too short a time to lose its links still makes sound nodes claim the whole lab in a split: 404 at 5/5 for a 201 from before their `synced_at`.

Steps: five nodes. Two are cut off just as C's machine freezes for 3 s, and give a 201. C wakes on the side of A and B, which never froze. CONTROL lets C's clocks run on through the same pause.
Right: whenever A and B say 5/5, their `synced_at` is from before the split.
Promise: The fix of 10850 and 12004 is said to miss only a freeze of under a second.
Cause: mesh/protocol/host.go:Opened asks MayHaveFrozen only of a Hello. A link that outlives the freeze has no new one, so coverage.go:AgesFrom leaves nothing out, and the ages are short by the freeze.
Fix (not tried): in links/opening.go:Hear keep the link's highest heartbeat.Clock - now, which no delay can raise, and when that has grown by a second call VouchOnlyFrom(now). That comes before the fresh reading is echoed.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from wrong_clock import *

FROZEN = int(os.environ.get("FROZEN", 3))


async def attempt(scratch: Path) -> str:
    with make(scratch, 5) as lab:
        a, b, c, *far = random.sample(lab.nodes, 5)
        start_fast(c, 0)
        await lab.up()
        await asyncio.sleep(5)
        c.process.send_signal(signal.SIGSTOP)
        stopped = now()
        split([a, b, c], far)
        try:
            code, claim = await observe(far[0], "crash")
            stored_at = time.time()
            await asyncio.sleep(stopped + FROZEN - now())
            if not CONTROL:
                hide_pause(c.process, FROZEN)
            c.process.send_signal(signal.SIGCONT)
            if code != 201:
                return f"the publish gave {code}"
            end, seen = now() + 6, set()
            while now() < end:
                for node in a, b:
                    code, connected, _, synced, _ = await look(node, f"/v1/claims/{claim['id']}")
                    seen.add(f"{code} at {connected}")
                    need(
                        code != 404 or connected != 5 or synced < stored_at,
                        f"a node that never froze gives 404 at 5/5, synced {synced - stored_at:.1f} s after the 201",
                    )
                await asyncio.sleep(0.05)
            return f"the sound nodes give {sorted(seen)}, never as of after the 201"
        finally:
            split()


async def main(scratch: Path) -> str:
    for _ in range(6):
        figure = await attempt(scratch)
        print(figure)
    return figure


run(main)
