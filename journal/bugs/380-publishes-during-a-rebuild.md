# 380. Publishes during a rebuild were checked against half an index

Found by a model that tested the operator's tools, at 8ea00bc. [156](156-gauge-after-a-rebuild.md), [157](157-pending-claim-of-a-rebuild.md) and [384](384-rebuilding-node-retired.md) have the same cause.

## How it showed

Every node rebuilds its index in this upgrade. Meanwhile two observations whose only evidence was a finding's id were taken, where they get 422, and made a count of 3 for good. Beside a claim dated two minutes
ahead, a retraction withdrew nothing, and a new observation did not count.

## Cause

To spare agents the 503s of a long replay, the node served publishes from the store while that was still being opened, with a stand-in for the mesh. But signing reads the store: for echoes, for what a claim
must follow, for an earlier attempt, for a finding's spelling. Each of those reads took "not replayed yet" for "not there". The stand-in also got no second copies, kept no count of single ones, and told no peer that the node was up.

## Fix

That path is gone, and the node answers 503 until its store is open, as 6bb436f does. The clients retry for 15 s.

| Option | Why not |
| --- | --- |
| Take only the publishes that need no read | Every observation needs one, for the retractions that it must follow. |
| Keep the drafts, and sign them after the replay | The reply must have the id, which depends on those reads. |
| Start the mesh before the replay | That mends the gauge and the health, but no wrong count. |

`TestANodeSignsNothingWhileItRebuilds` holds the replay at its first read. Without the fix the echo was taken after a second.
It replaces `TestANodeTakesPublishesWhileItRebuilds`, and `TestWhatIsFlushedDuringAReplaySurvivesAPowerCut` went with the path that it tested.

## Cost

Availability: a machine's agents cannot publish while it rebuilds. At 650,000 claims a second on eight cores, that is about five minutes for 200 million. A replay after a crash is a second or a few.

Topic: The store
