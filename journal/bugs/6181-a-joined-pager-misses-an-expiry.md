# 6181. A joined pager never reported that a bug had expired

Found by a model that checked a recorded history: under a total, two joined pagers kept a finding that no node had. One that tested from outside found it too, as 5961 (a drop) and 5962 (an older claim).
It repeats with no fault. Stop a joined pager, let a drop take the oldest claim of the finding that it paged, start it, and let the rest of the bug expire.

**Cause.** The oldest finding of a group leads it. A watch that starts afresh at an old place took that order from the index's history of sort keys, which goes by claims accepted plus claims dropped.
It added the claims of its old place to the drops of now, which names no state that the store ever had. So the lead passed to another finding at some unrelated claim, where the watch does not look, and no event said so.
The group's fall was then told of the new leader alone, and the fall of an expired finding names no members. An older claim that came between the place and a drop had the same effect.

**Fix.** A watch orders the members by the claims that are held, below its place (`ReplayAt`). Only a claim of the group can then change the lead, and that makes events.
Lists keep the former order, so that a drop between two pages does not reorder a group.

The pager had a second way to the same end, found by reading. If it took the node's present answer in place of a thinned leader's fall, it did not note the group's members. It now asks after that finding once more, which notes them.

**Cost.** While a watch is before a member's oldest held claim, it goes through that member's earlier steps in memory. No format changes.

**Tests.** `TestAJoinedWatchThatStartsAfreshEndsWithTheGroupsPresentLeader` and `TestAFindingThatLostTheLeadInAReplayFallsWithItsGroup`.

Topic: Watches and the pager
