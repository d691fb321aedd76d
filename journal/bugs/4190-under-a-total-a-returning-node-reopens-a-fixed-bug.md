# 4190. Under a total a returning node reopens a fixed bug

**Superseded** by [expiry waits, and records](../design/expiry-waits-and-records.md): from level 5 every resolve since the absence began stays.

Found by a model that tested from outside. As 4008, with two sightings that only the returning node had. The bug is open with a count of 2 until the next cut.

**Cause.** As in 4008.

**Fix and test.** See [4008](4008-a-returning-nodes-old-relay-reopens-a-fixed-bug.md).

**Still open** once the bugs that were fixed during the absence overflow their share of the total. In one history the bug was resolved and in the other it was not, and in both it then expired.
The labs now hold the same claims, and the returning witnesses must leave it closed in the first and open it in the second. Any other choice of resolves to keep only moves that to other bugs.

Its case once held in CI, though it failed in 13 runs of 13 elsewhere. It read once, after the nodes agreed, and the next cut takes the witnesses about a second later. It now reads throughout the node's return.

Topic: Expiry
