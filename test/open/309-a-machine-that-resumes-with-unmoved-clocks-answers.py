"""A machine that resumes with its clocks unmoved gives 404 at full `connected` for a claim that was stored in its pause.

Right: a refusal, the claim, or less than full `connected`, as with CONTROL, where the read has `fresh=true`.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from wrong_clock import hide_pause, start_fast

PAUSE = 8


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        paused, other = lab.nodes
        start_fast(paused, 0)
        other.start()
        await covering(lab.nodes, 2)
        split([paused], [other])
        paused.process.send_signal(signal.SIGSTOP)
        resumes = now() + PAUSE + 0.2
        code, claim = await observe(other, "in the pause")
        need(code == 202, f"harness: the publish got {code}")
        await asyncio.sleep(resumes - now())
        hide_pause(paused.process, PAUSE)
        paused.process.send_signal(signal.SIGCONT)
        query = "?fresh=true" if CONTROL else ""
        code, connected, roster, *_ = await look(paused, f"/v1/claims/{claim['id']}{query}")
        figure = f"{code} at {connected}/{roster} for a claim that was acknowledged 6 s before"
        need(code != 404 or connected < roster, figure)
    return figure


run(main)
