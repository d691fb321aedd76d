"""Under a total, the index grows with all that was ever taken in, if drops follow each other closely.

LONG
Steps: three nodes on four cores are offered 4,000 claims a second under `--total 50000 --reach`.
Right: the index ends within 1.5 times its size at 200,000 claims taken in.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

POLICY = "-claims 25000 -total 50000 -reach"
LOAD = "-nodes 3 -times 22 -episode 0 -rate 4000 -batch 20 -retractions 0.002 -runs 0.5"


async def main(scratch):
    subprocess.run(["go", "build", "-o", f"{scratch}/bin/", "./cmd/echomem", "./bench/expiry"], check=True)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    out = subprocess.check_output(f"bin/expiry {POLICY} {LOAD}".split(), cwd=scratch, text=True)
    rows = [line.split() for line in out.splitlines() if re.fullmatch(r"[\d. ]+", line)]
    sizes = [float(row[4]) for row in rows if int(row[0]) >= 200_000]
    figure = f"the index's MB from 200,000 claims on: {sizes}"
    need(sizes[-1] <= 1.5 * sizes[0], figure)
    return figure


run(main)
