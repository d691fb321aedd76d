# 4008. A returning node's old relay reopens a fixed bug

Found by a model that tested from outside. Under a total, a node was cut off until the far horizon had passed a bug and its resolve. Its own sighting and relay then brought the bug back without the resolve, and it paged once before the next cut.

**Cause.** The fix of 3520 has it offer those claims, where it used to drop them unseen.

**Fix.** While a permanent node is away, the findings that were resolved last keep their resolves past the far horizon. See [what holds a number down stays](../design/what-holds-a-number-down-stays.md).

**What is left.** A node can still reopen a bug whose resolves have over 256 ancestors, or if the bugs that were fixed since fill a 32nd of the total.

**Test.** `TestATotalLeavesTheLatestFixedBugsTheirResolves`.

Topic: Counting
