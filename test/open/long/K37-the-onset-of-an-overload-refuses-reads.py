"""A lab that is suddenly offered far more than it can take refuses reads, until flow control has taken hold.

Steps: in the simulation, an idle lab of 40 nodes that can take 1,000 claims a second is offered ten times that, in batches of 30.
Right: only publishes are refused. No node stops being ready.
Cause: it takes seconds of work before any sign of a queue (journal/design/old-watermarks-in-an-overload.md). CONTROL=1 offers half its capacity.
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

func TestTheOnsetOfAnOverload(t *testing.T) {
	w := running(t, setup{nodes: 40})
	w.run(5 * time.Second)
	each(w.all, func(n *node) { n.perBlock, n.starved, n.lapses = time.Millisecond/2, true, 0 })
	each(w.roots(), func(n *node) { n.perBlock *= 2 })
	w.rate, w.batches = RATE/30, 30
	w.run(10 * time.Second)
	refusing := 0
	each(w.all, func(n *node) { refusing += min(1, n.lapses) })
	if refusing > 0 {
		t.Fatalf("%d of 40 nodes refused reads", refusing)
	}
}
"""


async def main(scratch):
    ran = simulate(scratch, TEST.replace("RATE", "500" if CONTROL else "10_000"))
    refused = re.search(r"\d+ of 40 nodes refused reads", ran.stdout)
    need(not refused, refused and refused[0])
    need(ran.returncode == 0, f"harness: {(ran.stdout + ran.stderr)[-200:]!r}")
    return "no node refused reads"


run(main)
