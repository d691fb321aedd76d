# 545: What a request can hold

**Found by** a model, in an earlier check. It has three parts.

**200 KB of bad import lines spooled 21 MB.** Two bytes of a line made 210 of answer. The spool is now bounded by twice its request and by a quarter of the free disk: [slow-and-frozen-callers.md](../design/slow-and-frozen-callers.md#an-imports-answers-a2248a7) has the options.
The test is `TestTheSpoolIsBoundedByItsRequestAndItsDisk`. Such a request gets 422.

**A flood of the largest batches took more than its budget.** Five agents that sent 120 MiB at a time raised a node's private memory by about 410 MiB, where they were allowed 304. Two such batches fitted, and the collector's headroom came on top.
All agents now share 156 MiB in place of 264, with which the same flood took 300 and 324 MiB. So the collector's extra room for a node in a hurry now replaces its usual quarter of the heap, and does not add to it: 293 to 321 MiB.
A goal that was set for a smaller heap made those peaks, so that room is also 64 MiB in place of 96: 225 to 242 MiB in three runs. What that costs a node that is catching up was not measured.
 The cost is that two batches of over 75 MiB are no longer taken at once.

**A caller that trickled kept its share.** Two agents announced 128 MiB each and sent a byte every 20 s. A third agent's batch of 12 MB got 429 for as long as they did.
A declared length now counts only against its own agent. The node's budget is charged as the bytes come: `TestBodiesThatAreOnlyAnnouncedKeepNobodyOut`.

- We had feared that three honest batches would then each be refused half way. A refusal gives back its share under the same lock, so the last always has room: `TestOfBodiesThatOutgrowTheBudgetTogetherOneIsTaken`.
- A caller could still send 127 MiB and then trickle. A least rate would only set the price, and refuse a slow caller that harms nobody. So a body that is past what is assured, and has been arriving for 30 s, is refused
  once another has been for want of room: `TestASlowLargeBodyGivesWayOnlyToOthers`.

Topic: The API, clients and the page
