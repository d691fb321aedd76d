# 1304. A lab that loses every disk in the middle of an upgrade begins again

Found by a model that wiped two upgraded nodes and one of 1a5a7f9. All three gave 404 at "3 of 3", as a lab of 1a5a7f9 does. The upgraded ones also exported the empty lab with exit code 0, which that release refuses.
`export FILE` kept the old file.

**Cause.** The old node admits itself once it has met the others, and never says that it is [lacking](../design/founding-a-lab.md). So the upgraded ones take it for a sound disk.

**Why we thought that no node could tell.** Once it has admitted itself, the old node says what a sound one says: trusted and ready, with a new epoch. Whoever could remember its earlier epoch or log has been wiped. These were weighed by reading, and not built.

| Rule | Why not |
| --- | --- |
| Only a peer that says it is sound counts, so none of 1a5a7f9 | The first upgraded node on an empty disk would give no read or export beside sound peers. A lab that is upgraded by replacing its machines would never have a sound disk again. |
| A peer that was seen untrusted does not count later | It is code for old peers alone, since `found` makes the same change. A restart forgets it, and a node may hear of the peer only after its admission. |
| A peer with an empty log does not count | Nodes take publishes while they wait, so one claim defeats it. |

**Fix.** All three rules judge the old node after its admission. But an empty disk of 1a5a7f9 admits itself only once it has a watermark of every other node, and an upgraded node can withhold its own.
So a blank node that has met no trusted disk tells an earlier release no watermarks (`coverage.Hides`). Then the old nodes refuse reads too, and one upgraded node guards the lab. A restore or `found` through an upgraded node ends it.

To hide from every peer would need no test of the release. But the node that is founded must still meet the others.

`TestAMixedLabThatLostEveryDiskWaitsForItsRestore` failed before, with one upgraded node and with two.

Topic: Running a lab
