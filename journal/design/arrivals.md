# The node's record of when it accepted claims

> Superseded in part by [A pager reports the present](a-pager-reports-the-present.md).

Bugs 215, 486, 763, 843, 902, 842 and 741.

## The problem

Three commands need to know when a claim *came*: `void` ("its last hour"), `watch --from now` ("what stood as I started") and a piped `import`
("was that retracted after this crash?"). Nothing recorded it, so each guessed from `at`, which the agent chooses. Each fix of a guess bred the next bug:
763's fix caused 840, 841 and 843, and 841's left 902. The pager had come to restate the rules of the count over HTTP, in 449 lines.

## Options

| Where the time could go | Verdict |
| --- | --- |
| In the block | No. A retry would get a new id ([215](../bugs/215-what-escapes-a-revocation.md)). |
| In each record of the log | Exact, but 8 bytes for each claim, and a format that the last release cannot read. |
| In the index | Lost at each rebuild. |
| A side file: one entry each busy second, and one a minute after a day | The first design, tried only in a model. A second is too coarse: a script publishes, starts a pager and publishes again within one. And a minute for ever is 22 MB a year. |
| A side file with one entry for each step of the writer, thinned by age | Chosen. |

`data/arrivals` has entries of 42 bytes: a position in the log, the stamp of the claim before it, the number of revocations and voids heeded, and a span of time.
Two neighbours are joined once their span is under a thousandth of its age. So a time is good to 4 s after an hour, and to 86 s after a day, and a quiet node's stay exact.
In a test that crowds ten years as much as that rule allows, 97,837 arrivals took 1.55 MB at most.

An entry is appended, with no flush, by the flush that acknowledges its claims, or else within a second. To note and append one took 1.5 µs, and a step holds up to 400 claims.
In a profile of `BenchmarkHandlers`, where a step is often one claim, the package had 0.08 s of the 6 s of publishing. It had no sample in `BenchmarkIngestADay`. No whole lab was timed with and without it.

## What makes it unsure, and what it then says

No count reads it, so it may be lost. It must only never be wrong.

| Event | What happens |
| --- | --- |
| A drop, or a rebuild of the index | Nothing. Positions in the log outlast both, as a claim's number does not. |
| A power cut, or another log | Entries are forgotten from the end until one's stamp is the log's. |
| A spell of a release that keeps no record; a torn or damaged entry | One *vague* entry spans the gap. Its claims have no `accepted_at`. |
| A refill, a restore, a release from the pool | A step is vague if it has a claim of this node's own agents that was not signed just then. |
| A stepped clock | Times are the lab's. Within one run, "so long ago" goes by the monotonic clock. If a wrong clock has thinned too much, the span is too wide for its age, and so unknown. |

We first meant to mark everything vague while the node refills. That misses a restore into a running lab, and a claim that a power cut took and a peer brought back.
A void would then have taken them for new. Looking at the signer covers all three, for one comparison a claim.

## The pager

`GET /v1/standing?as_of=T` gives the findings that met a threshold at the position of time T. The store could already count a finding at any position, for watches that are behind.
The pager takes those as reported, and starts an ordinary watch. Three files and the second copy of the rules are gone.

To resume a watch from that position was the other way. It would page each rise and fall of the wait, and fail after a drop, or if a void came before a restart.

Where T lies in a vague span, or before the end of an empty disk's first fill, the dates decide: a finding stood if it did at the span's start, or if its witnesses from before T suffice at its end.
Without that, a pager that boots with a new node would page the whole lab. That rule lost pages, and [a peer now decides](../bugs/1390-from-now-beside-a-wiped-node.md).

**Cost.** A finding that rose after the node stopped, and before the pager first started, is now paged. The node sees that and 486 alike, and a missed page is the worse error.
A new pager's first start with `--from now` waits for a node that has the call.

## `void`

A void still names a span of `at`, so its record and the count are unchanged. The command also voids the dates of what the agent's node signed within the span.
Dates within a millisecond share one void, unless another claim of the agent lies between, so one import costs one record. Longer gaps are bridged only to stay within 1,000 voids.

- Only the signing node's times are used. Another may have had an honest claim late, from a split, and a void cannot be undone. It warns instead.
- A claim that is dated within 5 s of its arrival goes by its date. Otherwise each void would take the claims that were in flight at its start.
- A claim is covered only if its whole entry lies in the span. Past 1,000 further voids none is signed, since 100,000 took 11.6 MB on every node.
- The fault tests pass `--dated-only`, since their checker knows a void by its span, and a retry after a pause can arrive more than 5 s after its date.

**What is left.** A void only warns of what is or was pending. What is backdated after it is signed is refused. A further void also takes any later claim with such a date.

## Three faults that the whole suite found

- **`verify` missed damage to the file.** Our first fix took any bad entry for damage, and failed the test of power cuts, since appends are not flushed. An empty marker now exists from the first append until a clean close, and `verify` checks only a file without it.
- **A stall passed for a step of the clock.** The wall clock and the monotonic one were read one after the other, so a pause between them placed a past time too late. We found it while chasing a failed test, whose true cause was another: it took a page that had ended early for a whole list.
- **A save gave way to the timer's append**, so a kill just after a 201 could lose that claim's time. It now waits, except while the file is being replaced.

Topic: The store
