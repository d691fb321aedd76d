"""After a heal, the healed nodes make expensive comparisons with a slow node, again and again, on some seeds of the simulation.

LONG
Steps: TestNodesThatHaveHealedWaitForASlowOnesLiveClaims, with up to 30 seeds.
Right: it passes on each.
Cause: the slow node's own claims reach the others a few hundred at a time, so each takes itself to be behind (repair/turns.go
  isBehind), and no longer spares it.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


async def main(scratch):
    program = scratch / "simulation"
    subprocess.run(["go", "test", "-c", "-o", program, "./internal/mesh/simulation"], check=True)
    for seed in range(1, 31):
        command = [program, "-test.run", "TestNodesThatHaveHealedWaitForASlowOnes", "-seed", str(seed)]
        ran = subprocess.run(command, capture_output=True, text=True)
        if ran.returncode:
            found = re.search("(bytes of the others|not agreed).*", ran.stdout)
            need(found, f"harness: {ran.stdout[-200:]!r}")
            raise Short(f"with seed {seed} of the simulation, {found[0]}")
    return "30 seeds of 30 pass"


run(main)
