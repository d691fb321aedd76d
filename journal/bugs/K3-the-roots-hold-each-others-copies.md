# K3. The two roots hold each other's second copies

Found by a model that [killed both roots](../design/when-both-roots-fall-silent.md#a-201-that-the-survivors-lack) under load. The survivors lacked 201s after 22 of 32 kills.

**Cause.** Every other node sends its claims to two keepers at once. A root has one, the other root, and both hold claims back until their next waves.
We had argued that another choice only moves the fatal pair. That was wrong: the roots were the only pair whose claims were on no third node for so long.

**Fix.** A node with one keeper names a spare as its *deputy*, sends its claims to both, and asks the deputy first.

In the simulation both roots took 200 publishes each, and were killed at one instant:

| Nodes | 201s that no survivor had | Now |
| --- | --- | --- |
| 3 | 17 | 0 |
| 8 | 56 | 0 |
| 30 | 40 | 0 |

None of the 28 pairs in a lab of eight then lost any. Test: `TestBothRootsAreLostWithoutAny201`.

**What failed.** The first form only preferred any spare to the keeper, and broke four tests.

| What happened | Remedy |
| --- | --- |
| The root took turns between spares, and asked for 423 flushes in place of 320. | One deputy. |
| It asked a node that was refilling, which pooled 176 claims in place of 25. | A deputy must have been covered since its link was made. |
| The spare sent the root's claims back up the tree. | A flag in the Confirm says that they are spreading already. An earlier release ignores it. |
| The spare lacked parents from the coming wave, and was sent those too: 1.051 blocks for each gained, where 1.05 are allowed. | The keeper is asked next, with no blocks: reading them again took a large lab from 3.5 to 4.7 ms at p99, and it is now 3.5 to 4.0. The deputy has the claim in its pool, and the parents are on their own nodes. |

Sending no blocks to the deputy either, when it was asked again, made it seem to refuse. Beside a root with a slow disk, p99 then rose from 28 to 370 ms.

**Cost.** A root sends its own claims once more, and the flush moves from the other root to the deputy. It is still one round trip and one flush, but two for a claim that cites one which no wave has carried yet.

**What is left.** A root still asks the other if its deputy is 24 ms slower, is late, refuses or lacks a parent, and about a claim that is pending. A 201 promises two disks, as before.

Topic: The mesh
