# 479: A voided result comes back once its claim has expired (open)

**Found by** a model that read the importer. We then showed it on a real node.

**How it showed.** An agent imported a log, and the authority voided that hour. Under a policy the claim expired. The agent imported the log again, and the count was 1.

**Cause.** The importer learns what was withdrawn from the agent's claims ([431](431-importing-again-undoes-a-retraction.md)). A retraction is kept for ever, with what it cites. A void
names only an agent and a span, so once the claim has gone, nothing says which findings and runs were in it.

**It stays open**, with a case in `test/open`: [a second model](two-histories.md) found that what follows holds only for a flood.

**Why it was taken for a limit.** A lab in which the agent imported this log during the span, and one in which it imported another, then hold the same claims and records. The next import should be skipped in
the first and count in the second, so no importer can be right in both. The lab would have to keep more, and none of these was built:

| Way | Why not |
| --- | --- |
| Keep every voided claim that has a run | A void is the remedy for a flood, which would then never expire. Nodes of different releases would also disagree on what stays. |
| List the runs in the void | Every node keeps every record for ever, and a claim in the span may arrive after the void is signed. |
| Remember imports on the agent's machine | A job that is retried in a fresh container has no such memory. |

**Test.** `TestAVoidedLogCountsOnceItsClaimHasExpiredUntilItIsRetracted` holds the answer, 1, and the remedy: a retraction, which stays for good. To keep only the keys of voided claims would be smaller, but would still grow with the flood.
