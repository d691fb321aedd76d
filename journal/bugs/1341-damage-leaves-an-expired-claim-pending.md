# 1341. Damage leaves an expired claim pending for good

Found by a second model that [read the changed tests](../design/tests-changed-with-their-rules.md), and ran `TestExpiryThroughDamagedLogs`. That needs `-long`, and CI does not run it.

| Build | Claims that got a 201, expired, and are pending again | Any other broken promise |
| --- | --- | --- |
| 1a5a7f9 | 0 | None |
| Now | 72 | None |
| Now, with every return shown | 156 | None |

One run each. A rebuild puts a record whose parent is missing in the pool, as a copy. If the parent has expired it never comes, and since
[expiry leaves the pool alone](../design/expiry-leaves-the-pool-alone.md), the copy never goes. Its node answers 202 where the others answer 410, and by reading a drain hands it to two more.
No claim is lost and no count changes. `pending purge` ends it, but takes true pending claims too.

That entry names this as a cost. But it is not one of two histories that look the same: the rebuild knows that the claim was accepted here, and so is nobody's last copy of a pending one.
So the checker's rule stays.

## The fix

The log is the mark: a rebuild never rewrites it, so a copy in the pool that the log has too was accepted here. Such a *stranded* record leaves the pool once it is
before the horizon and the disk is no longer lost, which means that the node has been in sync with a sound one and the ancestor did not come. That is checked at each cut, and before a drain.

Nothing is deleted. The record stays in the log, and the file `stranded` lists the ancestors that it lacks. If a cut finds one of them held, as after a restore or an absent
node's return, the log's left-out records are tried again. 0.3.0 ignores that file.

| Other option | What is against it |
| --- | --- |
| A stamp in the pool's log | 0.3.0 takes any stamp but 0 for a claim that stays for good. |
| A file of the ids, written by the rebuild | It must be durable before each checkpoint of the replay, and misses what 0.3.0 stranded. |
| Discard every old copy | That is 913. |
| Leave the pool by age alone | A claim that the policy keeps is old too, and its ancestor may be a sync away. |

Only the chosen one was built. It costs one read of the whole log in each run of a node that starts with a copy in its pool which is or becomes old, and a drain waits for that. We did not time it on a large store.

## What is left

- A drain does not hand over what has left the pool, as in 0.3.0. That matters only if a node that is away has the last copy of the ancestor, and this one the last of its descendant.
- A full node that is drained before it has caught up may hand the records over as copies. A stranded retraction stays pending, as in 0.3.0.

`TestWhatDamageStrandedLeavesThePoolWhenItIsOld` takes the place of the case in test/open, and of `TestAnOwnClaimThatDamageOrphanedStaysUntilItIsPurged`, which held the bug as a rule.

A model that tested the fix from outside saw one more corner. After `retain --all` and a restore of the missing parent, its descendants still read 404 on the damaged node 5 s later. They came back at its next start.

## Two corners, since fixed

**The restore.** Only a cut or a start looked for the missing ancestors, and a lab with no policy makes no cut. The loop that takes left-out records now looks each second.
`TestWhatDamageStrandedComesBackWithItsRestoredParent` waited a minute in vain before that.

**The drain.** We had written that a node which is drained while its disk is lost hands the records over. A test of just that passed on the old code: a peer takes nothing old from an earlier cut,
and the records left the pool as soon as the node had reached the lab's. They stayed only while a newer policy was in its grace, or a restore ran. The peer then went from 410 to 202, for good.
Now they leave under any policy that has not been loosened, and a drain waits while the pool has one that may have expired: `TestADrainDoesNotHandOverWhatDamageStrandedAndTheLabLetExpire`.

The full node's drain was [shown and fixed later](../design/corners-that-had-no-test.md).

## A drain waits for the absent node

A drain refuses while the store has stranded records and the node has not met all the others since its loss. `TestADrainWaitsForTheNodeThatMayHaveADamagedAncestor` now shows that this is enough:
the refusal names the node that has the ancestor's last copy, and after its return both holders have the descendant. Without the wait the drain succeeds at once.

Topic: Expiry
