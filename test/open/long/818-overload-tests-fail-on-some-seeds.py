"""A simulated test of overload, which passes on the seeds that CI runs, fails on about one other seed in 500.

LONG
Steps: it is run with seeds from 501 on, up to 3,000 of them.
Right: a p99 to spread of at most 600 ms in a long overload.
Cause: the lab goes by its median node, so inner nodes, which have a little more to do, have no time to spare.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    for first in range(501, 3501, 200):
        command = ["go", "run", "./bench/seeds", "-run", "TestALongOverloadIsHeldAtAShortLag"]
        command += ["-first", str(first), "-count", "200"]
        ran = subprocess.run(command, capture_output=True, text=True)
        late = re.search("-seed .*p99 to spread.*", ran.stdout)
        need(not late, f"it fails with {late and late[0]}")
        need(ran.returncode == 0, f"harness: {ran.stderr[-200:]!r}")
    return "3,000 seeds pass"


run(main)
