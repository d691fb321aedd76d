# 545: What a request can hold

**Found by** a model, in an earlier check. It has three parts, of which **two are open**.

**200 KB of bad import lines spooled 21 MB.** Two bytes of a line made 210 of answer. The spool is now bounded by twice its request and by a quarter of the free disk: [slow-and-frozen-callers.md](slow-and-frozen-callers.md#an-imports-answers-a2248a7) has the options.
The test is `TestTheSpoolIsBoundedByItsRequestAndItsDisk`. Such a request gets 422.

**A flood of the largest batches takes more than its budget.** Five agents that sent 120 MiB at a time raised a node's private memory by about 410 MiB, where they are allowed 304. The budget counts a body's bytes once, and not the collector's headroom.
Counting them twice would let only one such batch in at a time. We have not tried it.

**A caller that trickles keeps its share.** Two agents announced 128 MiB each and sent a byte every 20 s. A third agent's batch of 12 MB got 429 for as long as they did; each agent's assured 8 MiB is not touched.
A body is paid for by its declared length, and each byte renews its deadline. A least rate would only set the price: at the 4 KB/s that a slow reader is allowed, 128 MiB last nine hours.
Paying as the bytes come would end it, but three honest batches could then each be refused half way. Neither was built.
