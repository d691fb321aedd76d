"""A simulated test of overload, which passes on the seeds that CI runs, fails on about one other seed in a hundred.

LONG
Steps: each is run with seeds 501 to 700. A caller that is refused at once asks again in no simulated time, so a run that does not end counts as a refusal.
Right: a p99 to spread of at most 600 ms in a long overload, and no refusal of a caller that waits for each answer.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

TESTS = ["TestALongOverloadIsHeldAtAShortLag", "TestACallerThatWaitsForEachAnswerIsOnlySlowed"]


async def main(scratch):
    program = scratch / "simulation"
    subprocess.run(["go", "test", "-c", "-o", program, "./internal/mesh/simulation"], check=True)

    def fails(test, seed):
        command = [program, "-test.run", test, "-test.timeout", "20s", "-seed", str(seed)]
        return subprocess.run(command, capture_output=True).returncode != 0

    failed = {test: [seed for seed in range(501, 701) if fails(test, seed)] for test in TESTS}
    figure = f"the seeds that fail, of 200: {failed}"
    need(not any(failed.values()), figure)
    return figure


run(main)
