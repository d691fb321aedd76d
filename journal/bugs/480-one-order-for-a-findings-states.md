# 480. The pager had no one way to tell which of two states was later

Found by a model that tested the clients, with [481](481-pager-misses-an-expiry-and-return.md), [482](482-pager-reports-one-fall-twice.md), [483](483-pager-pages-again-at-a-heal.md) and [484](484-pager-believes-a-side-that-lacks-a-claim.md), which share the fix.

## How it showed

A finding fell and rose while the pager was stopped. The pager read the replayed fall, its node died, and it was moved. It never paged the rise: the fall was remembered with today's `claims`, which included the claim that made the rise.

## Cause

This was the third batch of one kind, after [404](404-pager-moved-in-a-split.md) and [470](470-pager-misses-expiry-with-a-node-down.md). An event did not say what its numbers rested on. The pager guessed from `claims`, which is not of the event's moment, and from `last_at`, which a retraction lowers.
Each wrong guess had been given an exemption: for a finding on which the watch had once agreed, for a fall that the watch told of itself, for a finding older than the horizon. 482 and 483 came through the first, 480 fell outside the second, and 484 came through the third.

## Fix

A finding's state is a function of the claims and records that a node holds, and those only grow, but by expiry. So a state is earlier than another exactly if it rests on less.
Events and `GET /v1/findings/{id}` now carry a `version` of their own moment (`store/query/version.go`): how many claims bear on the numbers, their least and greatest clock, the number of revocations and voids, and the horizon.

Every event and every answer goes through one test, `follows` in `pager/order.go`. A state is told if it lacks nothing that the last report rested on. A claim from before the horizon proves no lack.
Where each has something that the other lacks, a rise is told and a fall waits, since a missed page is the worse error. The present answer of a node that covers the whole lab is always told, or claims that died with their node would hold a finding for good.

`Watched`, `agreed`, `expiresWith` and "a rise needs one more claim" are gone. That also mends what 470 and [472](472-pager-misses-a-rise-by-a-void.md) left.

| Option | Why not |
| --- | --- |
| Make `claims` that of the event's moment | It mends 480 alone. Expiry lowers it, and a void changes a count without it. |
| The greatest clock alone | It outlasts thinning, but a backdated claim does not move it. |
| The number of claims alone | A conclusion falls by a retraction in another finding. So a withdrawn conclusion counts twice, which is sound since no claim can revive one. |
| The node's position in its log | Exact on one node, and useless after a move. It would be a second mechanism. |
| The ids of the claims, or a count for each origin | Exact, but an event would grow with its finding. |

The clocks were first called `oldest` and `newest`. The case of 403 delays each post that holds "new", so it timed out.

## Tests

`TestEachRiseAndFallIsReportedInOrderAndNothingElse` runs the real pager, in virtual time, against a model of three nodes, with random claims, backdating, withdrawn conclusions, splits, stops, moves, slow webhooks, thinning and expiry.
Each report must be of a later state than the last, and differ from it. A pager that has caught up with its node must report every rise and fall. Without the fix 14 of 24 histories failed, as with `state 2 (fell: true) was reported after state 4`. With it 3,000 pass (`-runs`).
The model gives each finding one history, and has no records. `TestWhereEachSideHasMoreOnlyARiseIsTold` covers both sides writing, `TestAReplayedEventHasTheVersionThatItsFindingHadThen` the node's part, and `TestTheFilesOfEarlierReleasesKeepTheirMemory` the upgrade.

The tester's load ran six pagers on four real nodes for 90 s, with kills, pauses, splits and moves: eight runs, two under a policy, of about 446 findings and 6,000 reports each. No report was false, repeated or out of order, and each finding ended as it stood.
In one run, seven histories at the two pagers that never moved lacked a brief fall and rise, as six had before the fix. Five runs, one with that seed, had a plain watch beside each to compare, and did not show it.
The cause is not known. A node that takes a resolve after the later observations has no such fall to tell, and a pager whose cursor is refused is told only the net change.

## Cost

About 100 bytes in each event, in each answer about one finding, and for each finding in the state file. The file keeps its version: an older one's count or number of claims stands in.
The node reads a finding's clocks once, from the claims that it has loaded anyway. One with conclusions costs a pass over their fates. Publishing and spreading do no new work.

## What is left

By reading: a version is a summary and not a set. If both sides of a split publish in one finding, or one has a record that the other lacks, and the pager moves between them, a page can be repeated.
If the far side has as many claims and a later one, its fall is believed. In a finding that has claims from before the horizon, only the greatest clock shows a lack.

The far side of a split is now told apart by each node's share of the claims: see [760](760-pager-takes-the-far-side-for-a-successor.md). This fix also caused [761](761-upgraded-pager-pages-a-false-fall.md).

What is left is [open, with a case](../design/corners-that-had-no-test.md).

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Watches and the pager
