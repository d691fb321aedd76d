"""Some simulated scenarios, which pass on the seeds that CI runs, each fail on a few seeds in 100.

LONG
Steps: they are run with seeds from 21001 on, up to 100 of them.
Right: all pass.
Cause: several, mostly not traced. See the journal's entry.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

SCENARIOS = [
    "AFloodOfAFastLabLeavesShortQueues",
    "ALabThatStuttersDoesNotFlap",
    "ALabWhoseQueuesAreInItsSocketsKeepsUp",
    "AnOverloadDuringASplitDoesNotLastThroughItsHeal",
    "APolicyHardlySlowsAHeal",
    "ASecondCopyDespiteItsHolder",
    "ASlowRootOfACrowdedLabSlowsOnlyItself",
    "NodesThatAnswerAfterARaggedStartAreOneTree",
    "OneNodesBacklogReachesAllSoon",
    "RootsCannotStopAuditsByFeigningAHeal",
]


async def main(scratch):
    for first in range(21001, 21101, 10):
        command = ["go", "run", "./bench/seeds", "-run", "|".join(SCENARIOS)]
        command += ["-first", str(first), "-count", "10"]
        ran = subprocess.run(command, capture_output=True, text=True)
        failure = re.search("FAIL .*", ran.stdout)
        need(not failure, f"{failure and failure[0]}")
        need(ran.returncode == 0, f"harness: {ran.stderr[-200:]!r}")
    return "100 seeds pass"


run(main)
