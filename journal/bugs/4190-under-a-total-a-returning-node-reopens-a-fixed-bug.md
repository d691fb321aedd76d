# 4190. Under a total a returning node reopens a fixed bug

Found by a model that tested from outside. As 4008, with two sightings that only the returning node had. The bug is open with a count of 2 until the next cut.

**Cause.** As in 4008.

**Fix and test.** See [4008](4008-a-returning-nodes-old-relay-reopens-a-fixed-bug.md).
