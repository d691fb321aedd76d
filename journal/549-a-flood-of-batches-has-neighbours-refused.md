# 549. One agent's flood of batches has its neighbours' publishes refused

Found by a model that wrote `TestNoCallTakesANodePastItsMemory`. One agent had 70 batches of 1,000 claims in flight, within its share. In one run of four, on a crowded machine, another agent's publish got 429: "claims are being published faster than the lab can take them".

The lab's window (`mesh/flow/gate.go`) has one queue for all agents, and refuses all that wait once the first has waited for a second.

**It is open.** No fix has been tried; a queue for each agent is the likely one. That test lets the other agent retry. The case is in `test/open`: with batches that grow to 64 MiB, 138 of 300 publishes were refused. Batches of small claims caused none.
