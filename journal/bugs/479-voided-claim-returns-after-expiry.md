# 479: A voided result comes back once its claim has expired

**Found by** a model that read the importer. We then showed it on a real node.

**How it showed.** An agent imported a log, and the authority voided that hour. Under a policy the claim expired. The agent imported the log again, and the count was 1.

**Cause.** A node knows a repeat by the key of the claim that was withdrawn. A retraction is kept for ever, with what it cites. A void
names only an agent and a span, so once the claim has gone, nothing says which findings and runs were in it.

**It was taken for a limit,** since a lab whose expired claim was of another log holds the very same. But what expiry keeps is our choice: [a second model](../design/two-histories.md) found that this holds only for a flood.

**Fixed** by one more rule of marking: a void keeps the old claims with a key that it covers, unless it covers more than 10,000 of them. Revoked ones keep out no repeat, and go.
Only level 3 has keys, so no release disagrees.

| Other way | Why not |
| --- | --- |
| Keep the 10,000 lowest ids of each void, as was first proposed | That bounds nothing. A kept claim keeps every claim with a key in its finding, so a loop that floods a few findings would stay whole for ever. It also needs ids, which a sweep does not read. |
| Keep every voided claim that has a run | A void is the remedy for a flood, which would then never expire. Nodes of different releases would also disagree on what stays. |
| Count a void's young claims too | Each new claim could then change what a marking keeps. |
| List the runs in the void | Every node keeps every record for ever, and a claim in the span may arrive after the void is signed. |
| Remember imports on the agent's machine | A job that is retried in a fresh container has no such memory. |

None of those was built.

**Nodes choose alike,** since the rule reads only the old claims and the records, and a change in either has an exact marking [made again](../design/seal-then-mark.md).
One that is not made again still heeds a late void, by going over the rows of the old claims with a key.

**What is left.**

- A void of over 10,000 keeps none, be they one honest import. As the horizon passes through a flood, up to 10,000 of its last claims can stay. Revoking the agent frees them.
- What stays keeps its ancestors and its finding's deciders, as a retraction does.
- A claim that had expired before the void was signed, or was imported below level 3 and so has no key, still comes back. A retraction then keeps it out.

**Cost.** A dry run's marking of 200,000 old claims, all with keys, under 100 voids. These are the medians of three alternating runs of nine, on a busy machine.

| | Kept | Before | After |
| --- | --- | --- | --- |
| One claim in each finding | 6,100 | 117, 108 and 134 ms | 147, 116 and 109 ms |
| Five in each | 30,500 | 215, 188 and 218 ms | 303, 258 and 304 ms |

Whether a void is a flood is known only when the sweep has ended, so a finding that stays for a void alone is read a second time. A claim with no key costs nothing more.

**Tests.** The plain marking learnt the rule first, with a limit of 3 so that its histories have floods, and the two agree on 1,500 seeds. These failed before the fix:
`TestAVoidedLogStaysOutThoughItsTimeHasExpired`, `TestAVoidKeepsItsClaimsWithKeysUnlessTheyAreAFlood` and `TestAVoidThatComesAfterTheMarkingKeepsItsClaimsWithKeys`.
The fault tests' checker now allows that a lone claim with a key comes back for a void. It does not demand that one stays.

Topic: Importing
