"""Importing a copy of another agent's JSON Lines file, on a node that lacks the original, raises half of its findings from 1 to 2.

Promise: C14, C5, B11.
Steps: Ada imports two files that report the same things, with the runs job-1 and job-2: count 1. Bo, who ran nothing, imports her job-1 file,
with her `at`, on a node that was down meanwhile. The clocks are then equal, and the hash decides which id is lower.
Got: count 2 for about half of the findings. Right: 1.
Cause: internal/publish/order.go puts a copy only after an original that it holds. So the copier takes job-1
while Ada still stands on job-2.
CONTROL=1 dates the copies a second after the originals.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    t = datetime.now(timezone.utc) - timedelta(hours=1)
    at = lambda seconds: (t + timedelta(seconds=seconds)).isoformat()
    with make(scratch, 2) as lab:
        await lab.up()
        n, other = lab.nodes
        other.kill()

        def report(name, run, seconds):
            lines = [
                dict(kind="observe", subject=f"scan {k}", verdict="reported", run=run, at=at(seconds))
                for k in range(100)
            ]
            (scratch / name).write_text("".join(json.dumps(line) + "\n" for line in lines))
            return scratch / name

        await command(n, "import", report("monday.jsonl", "job-1", 0), agent=0)
        await command(n, "import", report("tuesday.jsonl", "job-2", 60), agent=0)
        n.kill()
        other.start()
        await until(other.status, 30, "an answer")
        copy = report("later.jsonl", "job-1", 1) if CONTROL else scratch / "monday.jsonl"
        await command(other, "import", copy, agent=1)
        await lab.up(), await level(lab)
        raised = len((await n.get("/v1/findings?prefix=scan&min_count=2&limit=1000"))["findings"])
        figure = f"importing a copy of one file raised {raised} of 100 findings to 2"
        need(raised == 0, figure)
        return figure


run(main)
