# 340. A slow clock hid a witness

Found by a model that tested 0.2.0. A node whose clock was two days slow dated a witness before its peers' horizons. They did not take it, so the counts were 2, 1 and 1 at full `connected`.

That node now dates claims by [the lab's time](../design/the-labs-time.md). And nodes at one [cut](../design/expiry-by-cuts.md) take each other's claims at any age, so a date that is wrong all the same cannot split a count.

`TestAWitnessWhoseClockIsDaysSlowCounts` covers the first, and `TestAWitnessFromBeforeTheHorizonComesWithItsNodesWatermark` the second. The script that showed the bug now counts 2 on all three nodes.

Topic: Clocks
