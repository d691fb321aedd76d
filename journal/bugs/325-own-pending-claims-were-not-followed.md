# 325. An agent's claims do not follow its own pending ones

**Found by** a model that checked recorded histories, at d75eae1. In a split, an agent derived from a claim of the other side that was dated a minute ahead, and retracted that. Both were pending.
It then reproduced the bug, and was told that its observation stood. At the heal the retraction withdrew it. In the mirror, the retraction of a pending claim missed an earlier observation that was dated ahead.

**Cause.** A statement must follow its origin's retractions in the finding, and a retraction its statements. The node looks only among accepted claims.

**The mirror is fixed.** A pending derivation has its own text, so its retraction's finding is known. `TestTheRetractionOfAPendingClaimFollowsAcceptedOnes` got a count of 1 for 0 without that. It costs one more read of the parent.

**A first fix for the other half was taken out again.** In 24652d7 the clocks to pass came from the pool too, which kept each origin's highest clock of each kind so that it was seldom read. The case held. A model that read it then found three faults:

| Fault | Why | What would mend it |
| --- | --- | --- |
| One mistyped parent id dated an agent's accepted claims in 2169, and a copy then passed for the original. No fault was needed. | A pending claim's clock comes from an id that nobody has checked. | Pass only clocks that are under 10 minutes ahead. |
| After a purge or a lost disk, a retry was a second claim, and undid a retraction. | A first attempt is found by trying the clocks that it may have passed, and a pending claim can go. | Try the clocks of the agent's own claims too, which means reading the finding for every publish. |
| With 20,000 pending claims and one pending retraction, a batch of backdated claims took 12 s, not 0.1. | Each item read the agent's whole pool. | A table of the pool by finding. |

The first is worse than the bug, which needs a split and a claim that is dated ahead. `TestAMistypedParentDatesNoAcceptedClaim` now guards against it.

**Fix.** The second try has all three mends.

- The pool keeps each claim's clock and a keyed hash of its finding in memory (`pool/topics.go`). A retraction takes its parent's, whichever came first. No block is read.
- A pending clock is passed only if it is under 10 minutes ahead, and never by a claim with an explicit `at`. What that leaves is [720](720-pending-retraction-far-ahead.md).
- A retry also tries the clocks of its agent's claims on its own side. Reading the finding for every publish proved needless: it is read only if the claim would be moved, or the request is older than the last start or purge.

The mistyped parent could also date a claim through a batch, which passed the clocks of all its earlier items: [721](721-mistyped-parent-in-a-batch.md).

**Tests.** Without the fix `TestAnObservationFollowsAPendingRetraction` got counts of 1 for 2, also after a restart and with the blocks imported in reverse, and `TestARetractionFollowsAPendingDerivation` found it not retracted.
`TestARetryIsKnownOnceThePendingClaimThatItFollowedHasGone` fails without the third mend.

**Cost.** 16 more bytes of memory for each pending claim, 92 in all. A claim that is no later than some pending one of its agent searches 8 bytes for each claim in the pool.
Beside 20,000 pending derivations and a pending retraction, a batch of 1,000 backdated claims took 0.06 s, and one of 1,000 that all had to follow the retraction 0.6 s.

Topic: Clocks
