# 5402. Two stages of CI starve each other on a busy machine

Found by CI, at 48e8207f and at 2f23c8a2, while other work kept the machine's load between 120 and 320. Both times `TestExpiryThroughAllFaults` waited a minute for a horizon that did not move.
Its nodes heard each other 5 to 9 s late. The second run also failed `TestAZoneIsCutOffAndThenDestroyed`, and six labs of `TestAvailability`. In the four that were read, calls timed out in the same four seconds.

**Cause,** inferred. The last two minutes of the real processes' stage fill all 32 cores even with no other work: 77 to 94% busy, with up to 277 threads waiting. The long test runs beside it.
At 48e8207f that test passed at a raised priority, on the same busy machine. A cut that stalls on busy cores is [1771](1771-frequent-voids-held-up-every-drop.md).

**Left at first.** Running the two in turn would add about six minutes to CI.

**Since then** the two have [cores of their own](../design/ci-in-three-lanes.md), and loaded labs wait for room. Other work on the machine can still starve them.

Topic: Tests
