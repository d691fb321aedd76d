# 12200, 12201, 12202, 12204 and 13302: `void` exited 0 and left claims

Found by a model testing real processes. In each, `void` succeeded, and a claim of the agent's bad spell went on counting.

| Bug | Where the claim was |
| --- | --- |
| 12200 | Pending, on the agent's node and its keeper. The void ran on a third node. |
| 12201 | On the agent's former node, which was away or retired. |
| 12202 | Only on a peer that was down. The agent's node had a new disk, and was ready. |
| 12204 | In the store, ahead of the claim that `--after` named, since a restore had brought that one back later. |
| 13302 | Pending, in the pools into which a restore had put it, and not on the agent's node. |

**Cause.** The search reads one store, and success was the default. Each doubt was for one known way in which that store could lack a claim.

**Fix.** The default is now the doubt. Each node that may have signed for the agent must be accounted for: this one by owing nothing, and another by a read of its pool and then a watermark from after that.
That replaces the check for a silent node. And the place of the claim that `--after` names is trusted only if it was signed here and came at once. Otherwise all that has come since its date is in doubt.
For 13302 a void also reads the pool of each permanent node that answers, and treats the agent's claims there as it does those in its own.

**Cost.** A void through another node waits for a watermark, and every void reads all pools, 16 at a time, which was not timed in a large lab. It still voids all that it finds, but exits with 1 more often:

- for an agent of a retired or ephemeral node, unless it was enrolled elsewhere before the span. No record says that a node was drained. `--dated-only` asks for no search.
- after the agent's node has rebooted or got a new disk, until it has been in sync with every other, or those that are gone are retired.

**Left.** If the named claim's place says nothing, and this node's clock was slow as well, a claim may still be taken for an earlier one.
A restored pending claim is missed if every node that holds it is away.

**Tests.** `TestAVoidNamesThePendingClaimsThatARestorePutInOtherPools`, `TestAVoidSucceedsOnlyOnceItHasLookedWhereverTheAgentHasPublished`, `TestAVoidOnANewDiskHasADoubtUntilEveryNodeHasBeenHeard` and `TestAVoidDoubtsWhatCameBeforeAClaimThatWasOlderThanItsPlace`.

Topic: Counting
