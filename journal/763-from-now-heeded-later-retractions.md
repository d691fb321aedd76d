# 763. `--from now` misjudges what stood if a witness is retracted while its node is down

**Found by** a model that tested the clients. At a first start, the count went 2, 3, 2 during the wait for the node, and the finding was paged, though it had stood all along.

**Cause.** What had stood is worked out from today's witnesses, so a retraction from after the start is heeded. The same misjudges a conclusion whose root is retracted, and misses a page where the retraction of one claim lets two earlier copies stand.

**It is open.** Its two cases are in `test/open`.

**Tried, and taken out.** The pager judged a finding's claims again under the retractions of that time, and asked for the later claims of every listed finding with more statements than witnesses. That gave the right pages.
But a model that checked it found that the first start then held back every page for a long time:

| Lab | First page with the fix | Without it | Why |
| --- | --- | --- | --- |
| 50,000 standing findings, each observed twice by one agent, on a healthy node | about 20 s | about 1 s | A call for each finding. |
| One retracted chain of 2,000 conclusions | about 50 s | about 1 s | Each statement's ancestry was walked anew, with a scan for each retracted claim, so the time went with the cube of the depth. |

It also put the rule of the count in the pager a second time. Those waits hold up all findings, and the first needs no fault, so they were worse than the bug.

Adding back the retracted witnesses alone would count an original and its copy as two, and a borrowed derivation as one.

**Untried.** One list of the retractions and derivations since the start would name the findings that can have changed, and the roots of each claim could be kept. Better, the node could count a finding as of a moment, by the rule that it has.
