"""After a heal, the healed nodes each fetch a slow node's own claims from it, and agree after over 60 s, on some seeds of the simulation.

LONG
Steps: TestNodesThatHaveHealedWaitForASlowOnesLiveClaims, with up to 40 seeds, beginning with 32, on which it was last seen.
Right: it passes on each.
Cause: once the slow node has finished its backlog, each of the others soon lacks under 4,096 of its claims. That needs no turn
  (repair/turns.go considerTurn), so it serves them several times over.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    program = scratch / "simulation"
    subprocess.run(["go", "test", "-c", "-o", program, "./internal/mesh/simulation"], check=True)
    for seed in [*range(32, 41), *range(1, 32)]:
        command = [program, "-test.run", "TestNodesThatHaveHealedWaitForASlowOnes", "-seed", str(seed)]
        ran = subprocess.run(command, capture_output=True, text=True)
        if ran.returncode:
            found = re.search("(bytes of the others|not agreed).*", ran.stdout)
            need(found, f"harness: {ran.stdout[-200:]!r}")
            raise Short(f"with seed {seed} of the simulation, {found[0]}")
    return "40 seeds of 40 pass"


run(main)
