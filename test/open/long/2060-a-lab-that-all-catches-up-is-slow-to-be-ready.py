"""When every node catches up at once, under load and short of processor, each compares again and again before it is ready.

Steps: in the simulation, 60 nodes under 300 claims a second restart within 3 s. Each job of a restarted node waits up to 200 ms.
Right: from the last start until all are ready, a node begins at most 15 comparisons, on average. It has about four neighbours.
Cause: known only in part; see the journal. CONTROL=1 has jobs wait up to 50 ms.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *
from simulated import simulate

TEST = """package simulation

import (
	"testing"
	"time"
)

func TestAllCatchUpAtOnce(t *testing.T) {
	w := running(t, setup{nodes: 60, rate: 300})
	for i, n := range w.sample(w.nodes) {
		at := time.Duration(i) * 50 * time.Millisecond
		w.after(at, n.kill)
		w.after(at+2*time.Second, func() {
			n.slowness = WAIT * time.Millisecond
			n.start()
		})
	}
	w.run(5 * time.Second)
	sent, total := w.countTraffic(), 0
	w.within(time.Minute, "ready", w.allReady)
	for _, s := range sent {
		total += s.comparisons
	}
	if total > 15*w.nodes {
		t.Fatalf("too many comparisons: %d a node", total/w.nodes)
	}
}
"""


async def main(scratch):
    ran = simulate(scratch, TEST.replace("WAIT", "50" if CONTROL else "200"))
    need("too many comparisons" not in ran.stdout, "a node makes over 15 comparisons before the lab is ready")
    need(ran.returncode == 0, f"harness: {(ran.stdout + ran.stderr)[-200:]!r}")
    return "the lab is ready after few comparisons"


run(main)
