# 309: Old answers that were stated as limits

**Found by** models, in earlier checks, by reading. Each got a case on real processes. The first and the last are fixed. The other two are limits that no node can tell: [old-views-that-look-the-same.md](../design/old-views-that-look-the-same.md) has the checks and the remedies.

## A minority passes for a majority

Five nodes. One is stopped, and it and one more are cut off. A claim gets 201 on the large side, and then the stopped node starts. It was ready at "5 of 5", and gave 404.
Its peer counts silent nodes until their watermarks are 4.275 s old, so the peer is still ready, and lends those watermarks. The promise of 5 s holds, and `synced_at` says how old the view is. But a node that has just started answers from before its start.

**Fix.** A ready peer now admits a node only once 45% of the lab's watermarks are from after that node's start, pause or failed write. Without it, `TestANodeThatStartsOnTheSmallSideOfANewSplitRefuses` printed "rank 1 should refuse reads ... Ready:true ... Connected:5".

**Cost.** Such a start waits for a round of heartbeats through the trees. The peer, which did not restart, still gives the same 404 for up to 5 s, with a true `synced_at`, as promised. Ending that takes a round trip to a majority for each read.

## A machine resumes with its clocks unmoved

One node of three was stopped for 12 s, in which both its clocks stood still, and resumed before its network did. It gave 404 at "3 of 3" for a claim acknowledged 12 s before.

No rule on the node can mend this. Its memory, disk, clocks and sockets are what they would be had it never been paused, and then it must answer. Only a round trip to peers after each request has come would tell, which makes every read wait for the network, and fail whenever a neighbour is slow. The one thing that echomem assumes of a clock, that it runs within a tenth of true time, is false here.

## The only founder returns on an old image

Its file system was put back to before two nodes joined, and it started cut off. It answered at "1 of 1" with a count of 1, where the lab's was 3.

No fix is possible. It is bit for bit a sound lab of one that has restarted, and hears what that hears. The [receipt](302-recent-snapshot.md) is rolled back with the rest. To refuse the one is to refuse the other. Its disk is now [unproven](302-recent-snapshot.md#an-image-of-the-whole-file-system), but it knows of no peer to wait for, and if it waited all the same no lab of one would come back from a reboot.

It can wait for a time, though. It now [listens for 30 s](310-reinstalled-founders-answer-as-the-whole-lab.md#not-cut-off-a-wait-narrows-it) if its records are over 10 minutes old, in which a lab that can reach it will have dialled it.
So the wrong answer takes a split as well, as in the case.

## A new node has reached nobody

It was enrolled, and first started while cut off. A publish got 202 `local`, and 6 s later a founder gave 404 at "2 of 2".

| Option | What it would cost |
| --- | --- |
| Refuse publishes until the node has joined | Agents of a new machine cannot publish in a split, though every side is promised that. |
| Put a node on the roster when it is enrolled | `connected` is short for as long as a machine is not installed. An authority that enrols through a node that is cut off has the same gap. |

**Fix.** A narrow form of the first. A node that is joining refuses publishes and imports with 503 until a heartbeat shows that a node which has joined has it on its roster. Whoever covers that peer from then on holds the newcomer's address, and so counts it.
Another newcomer's word is not enough, since two can be cut off together. Waiting until the node has joined would have refused claims for the whole of its refill. A call waits 2 s for that heartbeat, so an agent that starts with its node sees no refusal.

Without the fix, `TestANewNodeTakesNoClaimsUntilTheLabKnowsOfIt` printed "got 202". `TestANewcomerIsUnknownUntilItReachesTheLab` has the two newcomers, and the refill.

**Cost.** A node that has never caught up takes no claims if it has been cut off ever since it started. The fact is not saved, so that holds after a restart in its first refill too. No format changed.

## `fresh=true` in a lab of two

One node of two is over 45%, so it granted its own poll, and answered at "2 of 2" on a watermark from before its pause. A poll that only one node has seen now waits while that node covers another.
So the answer either has the peer's claims or says "1 of 2".

Test: `TestAFreshReadInALabOfTwoHearsFromAPeerThatItCounts`. **Cost:** for 4.3 s after its peer falls silent, a node's fresh reads wait, and those of the first 1.3 s get 503.

A plain read is as before. No system can tell its two histories apart, so it is now a limit in [the guarantees](../../docs/guarantees.md#no-answer-from-an-old-view).

Topic: The mesh
