# 1900. A stored claim's copy is pending for good

Found by the history checker, in `TestATotalThroughFaults`. One node answered 202 for a claim that had got a 201 and had expired, and would have until a purge. Nothing was lost, and no count was wrong.

| Second | What the record shows |
| --- | --- |
| 2.8 | The parent is stored, and all nodes get it. |
| 4.0 | A keeper is given an old disk, without that parent. |
| 5.9 | The claim is published. Every keeper is sent it, and another one confirms it. |
| 6.2 | The keeper is paused for 11 s, before it has caught up. |
| 16.8 | The lab drops the claim and its parent. |
| 27 | The keeper's pool has the claim, which waits for that parent. |

It had been [seen once before](../measurements/checking-the-changed-tests.md), and the checker was then taught to excuse it. That excuse did not allow for a node that has had the parent and lost it.
We could have widened it. But the manual says that an expired id reads 410, and only a *pending* claim's copy stays.

## The cause

The pool had one mark for two things. A few of its copies are pending claims' second copies, which [no cut may discard](../design/expiry-leaves-the-pool-alone.md).
The rest have merely overtaken a parent, in a Confirm, a wave, a pull or a fetch. No node counts on those, yet they stayed as long, and a drain, an audit or a wiped node's reclaim spread them.

## The fix

A block from a peer is *in transit*, unless a Confirm names it as one for which the sender will count a copy in the pool. The mark is a stamp in the pool's log, and one byte of memory.

- A drop discards those from before its horizon, and so does a start. After either the node compares itself with each neighbour, so it gets back any that the lab keeps.
- They are not audited, handed over or reclaimed.
- A keeper that is asked for a pending claim's copy, and has it only in transit, says that it lacks it. It is then sent the block, which replaces that.

| Other option, none built | What is against it |
| --- | --- |
| Discard every old copy | That is [913](913-a-returning-holder-discards-the-last-copy.md). |
| Ask the claim's node whether it is still pending | That node may have lost its disk, and this copy be the last. |
| A keeper refuses a stored claim whose parent it lacks | Under load that is common, and would cost a round trip. Waves and pulls would still leave such blocks. |
| One flag for a whole Confirm | A stored claim and a pending one can share a Confirm. |
| Keep the mark in memory alone | A holder that is killed is the commonest case. |

`TestAStoredClaimsCopyExpiresThoughItsParentNeverCame` waited a minute in vain before. `TestOnlyAnOldBlockInTransitGoesWithTheHorizon` holds the store's part. The checker is unchanged.

## What is left

- Nothing is marked below feature level 3, since 0.3.0 would keep such a block for good, and names no pending claims.
- A claim that got a 202, and was accepted later, has a true second copy. A holder that sleeps through its whole life keeps that, as before.
- A pending claim is forwarded to a root, to meet its parent. That block was a third copy by chance, and a wiped node no longer gets it back.

Topic: The mesh
