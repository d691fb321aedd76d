# 11109. Passed lists are refused while counts fall

A model testing real processes asked a rebuilding node for the 1,000 newest findings, while 5% of the lab's claims were retractions. Some lists got 503, and healthy peers were dropped.

**Cause.** The second peer checks each count against its present state. So any retraction since the stand-in's read is a denial, and the guest gives up after three.

**Tried, and taken out.** The second peer also confirmed a count that the finding had in its last 5.3 s. That ended the refusals, but a model reviewing it saw that it weakened the promise against a stand-in that lies.
Such a one could show a count from 5.3 s before the second peer learnt of its fall, and that peer may have been cut off for long. A refusal is the lesser harm.

**Open.** Reading only the denied items again was not built, since a list's order and filter depend on their counts.

`TestASecondPeerConfirmsNoCountThatHasFallen` keeps the promise.

Topic: Running a lab
