"""Where a flood of single claims keeps every node's one core full, a quiet publish takes over 250 ms at p99.

Right: none is refused, and the p99 to its 201 is within 250 ms.
See journal/design/short-queues-in-a-flood.md. CONTROL=1 offers a flood that the lab can take.
It wants a quiet machine.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *
from flood import flood, refused


async def main(scratch):
    rate = 5000 if CONTROL else 100000
    report = flood(scratch, 4, f"--nodes 4 --duration 8s --flood {rate}")
    p99, quiet = report["calls"]["publish: stored"]["p99_ms"], refused(report, "publish")
    figure = f"{quiet} quiet publishes were refused, and the rest took {p99:.0f} ms at p99"
    need(not quiet and p99 <= 250, figure)
    return figure


run(main)
