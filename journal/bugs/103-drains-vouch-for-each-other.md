# 103. Machines that were drained together held for each other

Found by a model that tested the operator's tools. A rack of three had lost its uplink, and was decommissioned by the guide, all at once. Each drain named the other two as holders and exited 0. The lab had none of the rack's 300 stored claims.

A drain was a private matter. The node did not note that it was being drained, so its peers could not know.

A node now says that it is *leaving* in every answer to a Confirm, and a drain passes over such a node. The order is what makes this safe: a node starts to say so before it looks at what it holds. Whatever it vouched for earlier is therefore in its own drain, which needs holders of its own. By induction the last drain to succeed has left everything on nodes that were staying.

A drain wants two hosts that are staying, or the only one. A node that is down has not said that it is leaving, so it is waited for.

How long is a node leaving?

| Option | Outcome |
| --- | --- |
| While its call runs | Wrong for `for n in rack; do drain $n; done`, followed by one `retire`: the first node would hold for the second. |
| For some minutes | The same, once the second drain has waited that long. A drain has no time limit. |
| On disk, until it is wiped | Safe, but an operator who keeps the node needs a new command to say so. |
| Until the process ends (taken, and since given up: see [171](171-a-drain-was-forgotten.md)) | A restart says "it stays". |

After a failure the node is leaving for 2 s more. The command asks again and again, and without that a peer's drain could slip in between two calls. That would lose nothing, but the holder that it named would not be staying.

Drains of one node now take turns, since they share that state. The pause between the command's calls rose from 0.1 s to 0.5 s, because a call can now fail at once.

Without the fix, `TestNodesThatAreDrainedTogetherLoseNothing` printed "3 of 3 drained, with no other node running", and `TestADrainedNodeHoldsForNoOtherUntilItIsKept` named drained nodes as holders.

The cost is one flag in a frame, and that a script which drains every node in turn, wiping none, now waits at the last. `TestExpiryThroughDamagedLogs` was such a script. It now restarts the nodes that it keeps.

Topic: The mesh
