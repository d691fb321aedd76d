# 763. `--from now` misjudged what stood if a witness was retracted while its node was down

**Found by** a model that tested the clients. At a first start, the count went 2, 3, 2 during the wait for the node, and the finding was paged, though it had stood all along.

**Cause.** What had stood was worked out from today's witnesses, so a retraction from after the start was heeded. The same misjudged a conclusion whose root is retracted, and missed a page where the retraction of one claim lets two earlier copies stand.

**Fix.** One list of the claims since the start names the findings with a retraction. A list of each retracting agent's claims names its conclusions from those (`pager/changes.go`). Only these findings are judged again, under the retractions of that time, and each claim is fetched once (`pager/past.go`).
Nothing is listed if every finding has only witnesses and relays. If the lists outgrow the work that they would save, the claims of each other finding are read. See also [840](840-first-start-explained-each-copied-finding.md), [841](841-first-start-walked-untouched-ancestry.md) and [843](843-rise-missed-after-a-retraction-dated-ahead.md), which this fix caused.

**What failed.** Adding back the retracted witnesses alone would count an original and its copy as two, and a borrowed derivation as one.
A first fix gave the right pages and was taken out, as it held them all back. It made a call for each finding with more statements than witnesses, and scanned a finding for each retracted claim in each statement's ancestry.

| Time to the first page, on a shared machine | No fix | First fix | This one |
| --- | --- | --- | --- |
| 50,000 standing findings, each observed twice by one agent, on a healthy node | 1.5 s | 27 s | 1.7 s |
| The same, and that agent retracts during the wait | 1.6 s | 22 s | 3.2 s |
| The same, with 200,000 relays during the wait | 1.2 s | 18 s | 6.1 s |
| One retracted chain of 2,000 conclusions | 0.2 s, and false | 46 s | 0.3 s |
| One of 10,000 | | | 1.1 s |
| One of 2,000, with a new root at each step | | | 2.3 s |
| One of 2,000, each step in its own finding | | | 2.9 s |

**Test.** `TestFromNowKnowsWhatStoodBeforeLaterRetractions` paged a replaced witness and a replaced root without the fix, and missed the copies that a retracted root frees.
`TestFromNowAgreesWithWhatTheNodeHadSaid` holds the pages to the node's own counts at the start, in 60 random histories. It also passed with 25 other seeds.

**Cost.** The waits above, which grow with the claims since the start and with those of each agent that retracts. And the pager has the rule of runs and roots a second time, in one function: a node counts only the present, so there is no way round that without a new call. The second test keeps the two alike.

**What is left.** A node does not say of a retraction that it is voided. If one from before the start is followed by a true one during the wait, the first is heeded. By reading, so is a retraction that comes between the lists and the explanation of a finding that has changed.

**Fixed** by [the node's record of arrivals](../design/arrivals.md). The pager asks its node what stood, and the code described here is gone. The test is `watch-from-now.txtar`.

Topic: Watches and the pager
