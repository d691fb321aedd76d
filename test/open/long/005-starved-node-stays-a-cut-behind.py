"""A node that restarts a drop behind, and takes twice the grace to mark, is never ready while the lab drops again and again.

Steps: in the simulation, six nodes have a step of 2 s and a grace of 30 s. One misses a drop, and then needs 60 s for a marking.
Right: it is ready within five minutes.
Cause: each drop cancels its marking, and the lab waits for it only a grace. CONTROL=1 has it mark in half a grace.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *
from simulated import simulate

TEST = """package simulation

import "testing"

func TestASlowMarkerCatchesUp(t *testing.T) {
	w := expiring(t, setup{nodes: 6})
	slow := w.all[5]
	slow.kill()
	w.awaitCut(3 * grace)
	slow.marking = MARKING
	slow.start()
	w.within(10*grace, "ready", w.allReady)
}
"""


async def main(scratch):
    ran = simulate(scratch, TEST.replace("MARKING", "grace / 2" if CONTROL else "2 * grace"))
    need("not ready within 5m" not in ran.stdout, "it is not ready after five minutes")
    need(ran.returncode == 0, f"harness: {(ran.stdout + ran.stderr)[-200:]!r}")
    return "it is ready"


run(main)
