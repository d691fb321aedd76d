"""60 nodes on two cores, at ten times their capacity, may store under 80% of it, or refuse quiet agents.

Right: 80% of what they store when offered about their capacity, and no read or quiet publish refused.
Cause: journal/design/cheap-refusals.md. CONTROL=1 offers the same both times.
It wants a quiet machine.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *
from flood import flood, refused


async def main(scratch):
    flags = "--nodes 60 --rate 60 --duration 15s --watch 6 --flood "
    capacity = flood(scratch, 2, flags + "900")["flood"]["goodput"]
    report = flood(scratch, 2, flags + ("900" if CONTROL else "9000"))
    stored, reads, quiet = report["flood"]["goodput"], refused(report, "read"), refused(report, "publish")
    figure = f"it stored {stored:.0f} of {capacity:.0f} a second, and refused {reads} reads and {quiet} quiet publishes"
    need(stored >= 0.8 * capacity and not reads and not quiet, figure)
    return figure


run(main)
