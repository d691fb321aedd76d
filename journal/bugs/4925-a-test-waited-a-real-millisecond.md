# 4925. A test waited a real millisecond

Found by CI. `TestAWatchPassesOverOnlyTheFixedBugsOfARestore` missed events in 4 of 300 runs on busy cores.

**Cause.** Its helper takes a millisecond with no event for the end, which holds only in virtual time.

**Fix.** The test runs in virtual time.

**Test.** That test.

Topic: Tests
