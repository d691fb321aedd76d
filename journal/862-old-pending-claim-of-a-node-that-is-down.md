# 862. One lost disk took a pending claim whose node was down as the horizon passed

**Found by** a model that read the core, and shown by another on three nodes. A claim got 202 `pending` with two copies. Its node lost its disk, and stayed down until the horizon had passed the claim. All three nodes then gave 410 for it, in two runs of two. When the disk was lost ten seconds after the horizon had passed, two nodes still held it.

**Cause.** A mere copy goes with the horizon, and [195](195-old-pending-claim-had-one-copy.md) had only the claim's own node make a lasting one.

**Fix.** As it settles a cut, a holder adopts the copies that would go, if the signer's node is not in its trees. That takes in a retired node. Its audit then makes a second lasting copy. If it cannot adopt them, as on a full disk, it discards no copy at that cut. No format or message has changed.

These were weighed by reading only:

| Option | What is against it |
| --- | --- |
| Keep all mere copies | They never leave the pool, even when their claim was purged, or was accepted and expired, while their holder was away. |
| Keep it as a mere copy while its node is away | No audit covers it, so it stays on one disk, for good if the node is retired. A cut just after the node's return could take it before it is reclaimed. |
| Make the first copy lasting | A purge on the claim's node would no longer do, with any policy or none. |

**Test.** `TestAPendingClaimOutlivesADiskThatIsLostAsTheHorizonPasses` failed without the fix. Its first form kept a fourth node down, so the wiped node never became ready.

**Cost.** A split, a restart or a change of the roster at a cut makes such copies lasting too. They then hold their parents at later cuts, and must be purged on each holder. So must a dropped record that damage has brought back as a copy, if its node is away at the next cut. A cut reads the pool once more.

**Seen only by reading.** If the node is in the trees as the cut settles, the claim still has one copy for the seconds until the lasting one is made. And the cut that adopts a copy does not spare its old parents, as is so for any claim of a node that is away.
