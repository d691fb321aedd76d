# Checking what an answer says of itself

## The problem

The history checker let a live answer lie anywhere between what its node had to hold and what had been sent. What a node had to
hold was little: its own acknowledgements, and claims on which all digests had been seen to agree. So a node that was cut off, full
or paused could give old counts for as long as it liked, and every fault test passed. Three new rules also broke the checker's
method: a retraction, a void or a `run` can lower a count as claims arrive, and expiry takes claims away.

The checker is written from the interface alone, and shares no code with the product.

## Coverage

Each call's `Echomem-Connected` and `Echomem-Synced-At` go into the history. At full coverage the node has to hold all that was
acknowledged anywhere before `synced_at`, revocations and voids included. A breach is blamed on coverage only if the answer would
have been right without the headers, so a planted bug can be asked to break one promise and no other.

| Choice | Why |
| --- | --- |
| A 201 is owed even after its publisher's disk is wiped | The reply speaks of every `stored`. The second copy must have spread before any node says that it covers all. |
| A partial answer is held only to its age | It does not say which nodes it lacks. Bounding a count by the best set of missing nodes is a set cover, and was not built. |
| A clock that was set within 5 s of a call may have dated it by either setting | A node may keep the wall time of a token, or its age. Both are honest. |
| On separate machines the clocks may differ by 100 ms | A breach by less than that is not seen there. On one machine the slack is 1 ms. |

The old mesh behind the new headers (5346050) broke this promise in every fault test: 2,206 times in `TestSplits`, and 197 in
`TestOneLinkJoinsTwoSides`.

## Counts that can fall

A count is no longer monotone in the claims held, so walking the least and the most that a node can hold bounds nothing. Each claim is
now surely live, possibly live or dead, and each `run` has a set of origins that can hold it. In the audit the bounds meet, and the
count is exact. `TestWhatStands` holds the walk to 18 cases worked out by hand.

A watch is judged as its reader would use it: each finding rises and falls in turn, a fall needs a possible cause, and at the end the
reader's set is exactly the findings that stand.

## Expiry

The checker does not model a collection. It bounds how far any node's horizon can have come, from the claims sent and the policy,
and excuses nothing later than that. Of older claims it asks three things: retractions and ancestors stay; a finding that every node
once held whole keeps its count, if it is pinned or any of it is kept; and no feed announces a claim again that nothing can need.

It cannot judge a finding whose first claims could expire before its last had spread. Part of that one may rightly be gone.

## Power cuts on one machine

A kill keeps what was written and not flushed, so only the store's simulated disk and real machines had tested fsync. Now each node
can have an ext4 image on a loop device, which `EXT4_IOC_SHUTDOWN` stops without writing its cache or journal.

## The recorder's own cost

At 13,333 claims a second, six followed feeds took 3.4 cores of the recording machine, and it compressed under the lock that every call
needs. That time would have counted as the nodes' delay. It now compresses in the background, and packs a feed's events into a third of the bytes.

Topic: Tests
