"""A backdated copy of a run raises a finding's count from 1 to 2.

Promise: C14 ("a backdated copy can take the credit, but never adds to the count").
Steps: Ada observes one thing in two runs, job-1 and job-2: count 1. Bo passes on her job-1 report with its run, dated a second earlier.
Got: count 2. Right, by the promise: 1.
Cause: internal/store/standing/reckoning.go, joinRun and award: the copier takes job-1 while Ada still stands on job-2.
CONTROL=1 dates the copy a second after the original.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    t = datetime.now(timezone.utc) - timedelta(hours=1)
    at = lambda seconds: (t + timedelta(seconds=seconds)).isoformat()
    with make(scratch, 1) as lab:
        await lab.up()
        n = lab.nodes[0]
        await observe(n, "libfoo", 0, run="job-1", at=at(0))
        await observe(n, "libfoo", 0, run="job-2", at=at(60))
        before = (await counts(n, "libfoo"))["exploitable"]
        await observe(n, "libfoo", 1, run="job-1", at=at(1 if CONTROL else -1))
        after = (await counts(n, "libfoo"))["exploitable"]

        figure = f"a copy took the count from {before} to {after}"
        need(after == before == 1, figure)
        return figure


run(main)
