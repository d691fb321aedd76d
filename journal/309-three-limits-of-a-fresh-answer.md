# 309: Old answers that were stated as limits

**Found by** models, in earlier checks, by reading. Each now has a case on real processes, and all four cases fail. **They are open.** We reasoned about the fixes below, and built none.

## A minority passes for a majority

Five nodes. One is stopped, and it and one more are cut off. A claim gets 201 on the large side, and then the stopped node starts. It was ready at "5 of 5", and gave 404.
Its peer counts silent nodes until their watermarks are 4.275 s old, so the peer is still ready, and lends those watermarks. The promise of 5 s holds, and `synced_at` says how old the view is. But a node that has just started answers from before its start.

A fix exists: count only watermarks from after the start towards first readiness. Every start would then wait for a round of heartbeats through both trees, and a node that restarts on one side of an even split needs that side's 45% to suffice.
The peer, which did not restart, would go on giving the same 404 for those 5 s. Ending that takes a round trip to a majority for each read.

## A machine resumes with its clocks unmoved

One node of three was stopped for 12 s, in which both its clocks stood still, and resumed before its network did. It gave 404 at "3 of 3" for a claim acknowledged 12 s before.

No rule on the node can mend this. Its memory, disk, clocks and sockets are what they would be had it never been paused, and then it must answer. Only a round trip to peers after each request has come would tell, which makes every read wait for the network.

## The only founder returns on an old image

Its file system was put back to before two nodes joined, and it started cut off. It answered at "1 of 1" with a count of 1, where the lab's was 3.

No fix is possible. It is bit for bit a sound lab of one that has restarted, and hears what that hears. The [receipt](302-recent-snapshot.md) is rolled back with the rest. To refuse the one is to refuse the other.

## A new node has reached nobody

It was enrolled, and first started while cut off. A publish got 202 `local`, and 6 s later a founder gave 404 at "2 of 2".

| Option | What it would cost |
| --- | --- |
| Refuse publishes until the node has joined | Agents of a new machine cannot publish in a split, though every side is promised that. |
| Put a node on the roster when it is enrolled | `connected` is short for as long as a machine is not installed. An authority that enrols through a node that is cut off has the same gap. |

The first would end the wrong answer, and is the one to try.
