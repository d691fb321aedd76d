"""The simulated test of delay in a deep tree, with the load and limit that it had in release 6bb436f, fails on some seeds.

LONG
Steps: 250 simulated nodes take 100 claims a second, of which one in twenty cites the last that was stored anywhere. Up to 55 seeds are tried.
Right: a p99 to spread of at most 165 ms on each.
Cause: a wave lasts 175 ms, which is longer than it was. TestADeepTreeSpreadsWithinAWaveAndAPush allows 200 ms.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

TEST = """

import (
	"testing"
	"time"
)

func TestADeepTreeAsReleased(t *testing.T) {
	w := running(t, setup{nodes: 250, rate: 100})
	w.run(5 * time.Second)
	spread, _ := w.measure(4 * time.Second)
	atMost(t, "p99 to spread", spread, 165*time.Millisecond)
}
"""


async def main(scratch):
    package = Path("internal/mesh/simulation").absolute()
    (scratch / "test.txt").write_text(
        re.search(r"^package \w+", (package / "cost_test.go").read_text(), re.M)[0] + TEST
    )
    (scratch / "overlay").write_text(
        json.dumps({"Replace": {str(package / "released_test.go"): str(scratch / "test.txt")}})
    )
    subprocess.run(
        [
            "go",
            "test",
            "-c",
            "-vet=off",
            "-overlay",
            scratch / "overlay",
            "-o",
            scratch / "simulation",
            package,
        ],
        check=True,
    )
    for seed in range(1, 56):
        ran = subprocess.run(
            [scratch / "simulation", "-test.run", "TestADeepTreeAsReleased", "-seed", str(seed)],
            capture_output=True,
            text=True,
        )
        if ran.returncode:
            late = re.search("p99 to spread.*", ran.stdout)
            raise Short(
                f"with seed {seed} of the simulation, {late[0]}"
                if late
                else f"harness: {ran.stdout[-200:]!r}"
            )
    return "55 seeds of 55 pass"


run(main)
