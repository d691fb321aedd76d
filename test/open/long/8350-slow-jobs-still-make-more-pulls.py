"""A lab whose jobs wait so long that its links queue makes more comparisons than a calm one.

Steps: in the simulation, 40 nodes take 300 claims a second, and each job waits up to a second.
Right: they compare and dial no more than before.
Cause: not traced. Nodes change uplinks more often then, and each new link costs a pull.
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

func TestSlowJobs(t *testing.T) { doesNoMoreWork(t, time.Second, 0) }
"""


async def main(scratch):
    ran = simulate(scratch, TEST)
    need("comparisons is" not in ran.stdout, "the slowed lab compares more than the calm one")
    need(ran.returncode == 0, f"harness: {(ran.stdout + ran.stderr)[-200:]!r}")
    return "the slowed lab does no more work"


run(main)
