# 307. A publish's reply claimed coverage that was nearly 7 s old

Found by a model that checked recorded histories. A node was cut off, and its 202s said "3/3" with a `synced_at` up to 6.8 s old, where 5 s are promised.

The headers were set as the call began, and the call then waited 2 s for a second copy. A watermark's lifetime leaves well under a second for the reply.

After the wait, a publish whose coverage has lapsed takes it again. It must then read its claims again too, since a reply may be newer than it says but never older. Taking only the headers again would have
put a fresh `synced_at` on a count from before the wait.

`TestAPublishClaimsNoCoverageThatLapsedWhileItWaited` gave "2/3" and a count without the fix, for a claim and for a batch. The reported case now has a worst age of 4.6 s.
The cost is a reading of the clock, and a second read of the claim only where the coverage has lapsed.

Topic: The mesh
