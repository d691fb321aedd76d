# 131. A pending claim's second copy was lost, and never made again

Found by a model that checked recorded histories. A node answered 202 `pending` with two copies, and was restarted. Its holder was wiped, and refilled. 40 s later the claim was on one disk with every gauge at 0, and the next lost disk took it.
[130](130-damaged-pending-claim.md), [132](132-retired-holder.md), [133](133-start-on-a-full-disk.md), [524](524-one-full-pool-fills-all.md) and [525](525-full-pools-resend.md) have the same cause.

Pulls compare accepted claims only. For a pending one, the publisher kept in memory which processes had confirmed anything, and doubted one only if it met it again while that was refilling. A restart forgot the list. A holder that never came back was never doubted.

## The choice

| Option | Why not |
| --- | --- |
| Write each claim's holder to disk | One more write on the way to a 202, and a note of who had a claim says nothing of who has it. |
| Reconcile pools as logs are | Every node would hold every orphan: 800 copies of up to 800,000 claims. |
| Hand the whole pool to one peer again on any doubt, as a crash already did | That is 524. |
| Each holder watches the claim's node | Keepers pass pending claims up the trees, so a root has copies from the whole lab and would dial it all. |
| The node that answers for a claim proves its copy again and again (taken) | |

The rule is that **a peer's word for a pending claim counts only while the link on which it was given is open.** Death, a restart, a wipe, damage and a split all close the link, and a node that starts has no links. So nothing is remembered, and none of those needs a rule of its own.

When the word lapses, the claims count in `echomem_one_copy_claims`, and an *audit* lists the pool. It first asks every linked peer, by id alone, and usually finds the copies on a keeper. It sends only what nobody has, claim by claim to whoever has room. An audit also runs every minute and when the roster changes, for losses that close no link: a purge on the holder, or a holder that is retired while it runs.

A node answers for the claims that were signed on it or that it adopted, and for its copies of those whose node has left the roster. The block says where it was signed, so this too needs no memory. Other copies are not audited, or each would make another.

The regular audit leaves out claims from before the horizon. Their mere copies go at each cut, by design, and would be sent again each minute.

## Tests and cost

Without the fix, `TestAPendingClaimIsCopiedAgainWhenItsHoldersAreLost` printed "the gauge is 0, and claim 1 has one copy" for a wiped holder, and "not copied again within 10s" for a dead one. `TestACopyThatVanishesIsMadeAgain` failed too.

A node with an empty pool does nothing new. One with pending claims reads its pool each minute, which also finds damage there, and sends 40 bytes for each claim that it answers for. It keeps links open to their holders. The gauge rises for a moment when a holder restarts. A copy that is purged on the holder alone is made again.

The change moved the simulation's random numbers, and `TestAClaimThatHasJustBeenDroppedIsTakenBack` failed. The first guess was that the audit kept the claim alive. But the test failed in 3 seeds of 80 before the change too: its workload cites the newest claim one time in twenty, and a cited claim rightly stays. The test now publishes another claim after that one. Its limits are unchanged.

Topic: The mesh
