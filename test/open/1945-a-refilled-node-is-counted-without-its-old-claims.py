"""A node that has refilled an empty disk is counted as connected, though an answer lacks a claim that it acknowledged.

Steps: in the simulation, a claim gets 201 on two nodes that are cut off. One stops, and the publisher comes back wiped.
Right: no node counts the publisher while it lacks that claim.
Cause: the publisher vouches for itself once it is in sync with a majority, which need not hold the second copy.
"""

import json, os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SCENARIO = """package simulation

import (
    "testing"
    "time"
)

func TestBug1945(t *testing.T) {
    w := running(t, setup{nodes: 5})
    keeper, publisher := w.all[0], w.all[4]
    w.split(w.isolate([]*node{keeper, publisher}))
    w.storedWithin(100*time.Millisecond, publisher.publish())
    keeper.kill()
    publisher.wipe()
    w.heal()
    publisher.start()
    w.run(20 * time.Second)
}
"""


async def main(scratch):
    source, overlay = os.path.join(scratch, "case.go"), os.path.join(scratch, "overlay.json")
    with open(source, "w") as file:
        file.write(SCENARIO)
    with open(overlay, "w") as file:
        json.dump({"Replace": {"internal/mesh/simulation/case_test.go": source}}, file)
    command = ["go", "test", "-vet=off", "-overlay", overlay, "./internal/mesh/simulation", "-run", "Bug1945"]
    ran = subprocess.run(command, capture_output=True, text=True)
    wrong = re.search("rank . covers rank 4 .*", ran.stdout)
    need(not wrong, f"{wrong and wrong[0]}")
    need(ran.returncode == 0, f"harness: {(ran.stdout + ran.stderr)[-200:]!r}")
    return "nobody counts it"


run(main)
