# 1304. A lab that loses every disk in the middle of an upgrade begins again (open)

Found by a model that wiped two upgraded nodes and one of 1a5a7f9. All three gave 404 at "3 of 3", as a lab of 1a5a7f9 does. The upgraded ones also exported the empty lab with exit code 0, which that release refuses.
`export FILE` kept the old file.

**Cause.** The old node admits itself once it has met the others, and never says that it is [lacking](../design/founding-a-lab.md). So the upgraded ones take it for a sound disk.

**Why no node can tell.** Once it has admitted itself, the old node says what a sound one says: trusted and ready, with a new epoch. Whoever could remember its earlier epoch or log has been wiped. These were weighed by reading, and not built.

| Rule | Why not |
| --- | --- |
| Only a peer that says it is sound counts, so none of 1a5a7f9 | The first upgraded node on an empty disk would give no read or export beside sound peers. A lab that is upgraded by replacing its machines would never have a sound disk again. |
| A peer that was seen untrusted does not count later | It is code for old peers alone, since `found` makes the same change. A restart forgets it, and a node may hear of the peer only after its admission. |
| A peer with an empty log does not count | Nodes take publishes while they wait, so one claim defeats it. |

The old node would answer 404 under any of them.

**Remedy.** It ends when the last node is upgraded. After a total loss before then, upgrade every node before starting any, and restore.
