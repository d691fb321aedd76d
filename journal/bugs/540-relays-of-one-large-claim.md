# 540. Small relays of one large claim killed a node

Found by a model that tested the guards. 2,500 relays at once, of 130 bytes each, took a node to 1.7 GiB.

There were three causes, and with only the first fixed the case still died in one run of four.

| Cause | Fix |
| --- | --- |
| A relay was charged for its own bytes. It held its source's 580 KB across the flush, and then a reply as large. | An outcome keeps no more than 8 KiB of another claim. A longer result is read later, once it has been [paid for](../design/paying-for-memory.md). So is each of a batch's. |
| A new group of publishes starts every 10 ms on a slow node, and each read sources at once. | Two may. The rest leave that to the reply. |
| The collector's goal is a percentage, set after each collection by a goroutine that a flood starves. One meant for 20 MB was applied to far more: the trace had `496->508->71 MB`. | The runtime also has a soft limit: 512 MiB, or twice the goal if that is more. `GOMEMLIMIT` overrides it. |

`TestCallsThatWaitHoldNoMoreThanTheirShare` covers the first: without the fix, 200 relays held 186 MiB. The case peaks at 294 MiB.
Only `TestNoCallTakesANodePastItsMemory`, on a real node, bears on the other two, and it need not fail without them.

**Cost.** A relay of over 8 KiB is read twice. An agent that leaves 16 MiB of results unread delays its own further long results, and those of its batches.

Topic: The store
