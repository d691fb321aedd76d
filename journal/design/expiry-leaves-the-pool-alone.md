# Expiry leaves the pool alone

Closes [913](../bugs/913-a-returning-holder-discards-the-last-copy.md), 916 and 917.

## The problem

A cut discarded each old second copy of a pending claim, on the guess that its own node had made a lasting one. Three fixes each refined the guess,
and 913 still lost a claim. The copies that they spared then did the opposite harm: a claim was accepted on one side of a split and expired there, and
its copy on the other side was accepted in the heal, so all nodes went from 410 to 200.

## The choice

No cut discards anything. An old copy keeps no parents, as before. When its parents come, two histories look the same to its holder: the claim was
accepted elsewhere and has expired, or its node died and this is all that is left. They need not be told apart, since the policy gives both one answer.
So the holder asks it then. The claim is accepted if a marking might keep it, and otherwise counts as accepted and dropped at once.

| The copy is | Accepted |
| --- | --- |
| A retraction or a resolve | Always |
| A derivation | If its finding is held, or `--keep-count` is 1 |
| A relay | If its finding has `--keep-count` |
| Awaited by a pending claim that the last cut heard of, or by a young one here | Always |
| Judged during a restore, or under another policy than the cut's | Always; the next cut judges it |

| Other option | What is against it |
| --- | --- |
| Keep the copy, and always accept it, as the prototype did | By reading, every stale copy whose parent is kept then brings its claim back, and not only an absent node's. |
| Never accept it | It may be a second witness that the policy keeps. And a pending claim that lacks nothing is a state that readers wait on. |
| Accept it, and make another round at once | It reads 200 in between, on every node. |

A drain used to leave old copies out, which could lose the last one. It now hands them over, but not for adoption. A node of 0.3.0 still discards copies, so it alone is asked to adopt an old claim.

## Cost

A holder that slept through a claim's whole life answers 202 for it until a purge, if the parent has expired too. The pool's budget bounds that. (A record that damage has left without its expired
parent did too, [until that was fixed](../bugs/1341-damage-leaves-an-expired-claim-pending.md).) A wiped node fetches such a copy back as its own, since it may be the last.

## Tests

Of 916 and 917 we knew only that "a copy that is kept for an absent node brings an expired claim back", in two ways. `TestACopyBringsNoExpiredClaimBack` has two that fail on 0.3.0:
the claim's node is across a split, or has been retired. We cannot say that they are the two that were meant.
`TestAHolderThatComesBackLastKeepsAPendingClaimsCopy` is 913, and `TestAnOldCopyWhoseParentComesIsAcceptedUnlessItIsARelayThatThePolicyDrops` holds most of the table.

Topic: Expiry
