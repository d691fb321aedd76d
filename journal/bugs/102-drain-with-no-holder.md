# 102. `drain` succeeded with no other copy

Found by a model that tested the operator's tools. A lone founder held 1,000 claims, and two enrolled machines had not yet reached it. `drain` exited 0 at once, with "flushed on other hosts" and no holder. The founder was retired, and all 1,000 were gone.

The promise was "two other hosts, or every other in a smaller lab". The loop that made handovers left off when the roster had nobody more to ask, and called that success. With no other node, "every other" was true of nobody.

A drain now needs at least one holder, and the command names them. With nobody to ask it fails, in one of three ways:

| The lab has | The answer |
| --- | --- |
| Other nodes, none of which has joined | Not drained yet. The command waits, since they may come. |
| No other node | `no_holder`. The command exits 3 at once, and says to export. |
| Ended this node's key | `no_holder`, and what to do: see [101](101-rekeying-every-node.md). |

Exit 1 was considered for the last two, since trying again does not help. But 3 is the documented code for "not drained", and scripts already keep the disk on it.

`TestADrainWithNobodyToAskFails` printed "a lab of one drained to []: <nil>" without the fix. `drain.txtar` checks the command. The cost is that a lab's last node can never be drained, which is the truth.

Topic: The mesh
