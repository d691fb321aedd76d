# Conclusions that rest on their roots

## The problem

A conclusion was judged by two facts that followed from its parents': whether one enrolment had signed all its roots, and the least of their runs. Both were cheap, and wrong for the lab.
Five agents that each concluded from one log and a note of their own counted 5 or 1, by how the runs' names happened to sort. A conclusion outlived the crash beneath it. An agent with a new key could
not conclude from its own work.

The new rule asks for a fresh root in each finding that the conclusion rests on. That breaks three things that [counting-what-stands.md](counting-what-stands.md) had relied on:

- A finding's count now depends on retractions in other findings.
- Whether a claim stands no longer follows from one holder for each run. A copy uses none of its runs, so one retraction can turn a whole row of claims over.
- The summary is not small. A finding that has a root without a run is satisfied for good, but to know that at a later merge one must still know which finding it was.

## Options

Only the last was built (cf18779). The others were weighed on paper.

| Option | Why not |
| --- | --- |
| Store each conclusion's runs, up to 256, at ingest | Every node would pay for a walk and up to a kilobyte, and a reader would still have to walk once anything was retracted. |
| Store each conclusion's findings and runs | Unbounded: a rolling summary gains a finding with each link. |
| An index from each finding to the conclusions directly over it | A conclusion can reach its roots through a stranger's derivation or relay, so ordinary claims would have to be indexed too. A busy finding fans out to every origin. |
| Mark conclusions at ingest when a retraction comes | The index would depend on the records, since a void can cancel the retraction. |
| Start a finding's reckoning again at each retraction of a root | Simple, but a watch that is behind needs the numbers before and after each one, which is quadratic on a busy finding. |
| **One word at ingest, and readers walk** | Built. |

## How it works

- **Ingest takes no walk at all.** A conclusion gets a *trace*, the join of its parents': a 54-bit Bloom filter of its roots' findings, and an upper bound on their runs. It is posted under its signer. A derivation with
  more enrolments beneath it than any origin has keys is borrowed without a read.
- **The sum still answers** if no origin that can stand has ever retracted, been voided or had a second key, and the bound on runs is within 256.
- **Otherwise a reader walks each conclusion's roots once**, and keeps a *basis*: the runs that it would use, and the sets of runs of which one must be fresh. An origin's last long walk is kept, so a
  chain that gains a root with each link costs its length and not the square. The test of 3,000 links takes 5.5 s with that switched off, and allocates over its limit.
- **Runs are judged by components.** A claim that is later than all who stand on its runs is judged in constant time. Anything else marks its runs, and the live claims that runs link to those are judged again in the order of their ids.
  We first sketched a worklist that would touch only the claims that change. It would have been quadratic when one origin's many claims of a run fell one by one, and harder to see right.
- **A kept reckoning follows the lab's retractions** from a list in order of acceptance, and walks again only the conclusions whose trace matches. It remembers its numbers by seq, so a watch can still ask how a finding stood before any claim.
- **A watch that meets a retraction** reads its origin's conclusions since that finding began, and scans the findings of those that match. The scan is part of its position, so it resumes in the middle. Voids and revocations use the same list.
- **A missing record is a wildcard.** An index that is rebuilt while an enrolment's record is lost cannot tell whose key that is. Ingest then calls the conclusion its signer's own and marks it unsure, and readers check.

The least run is still kept, since it tells an honest rerun's evidence from shared evidence, and tells expiry that a run lies beneath.

## Resolves

A resolve is one more step of its finding, and the same reckoning keeps the open count. The rule left two things open. A run's *first report* is the earliest root with that run beneath the finding's
standing claims and copies. Withdrawn ones are left out, or a revoked agent could keep a regression quiet by backdating its run. And only the resolver's own origin can retract a resolve, as with any claim.

## Measured

On a machine that others were loading twice over, 6bb436f and the new code side by side, one core each, five rounds. These are the whole of the store's ingest, without checking signatures.

| ns a claim | 6bb436f | New |
| --- | --- | --- |
| `BenchmarkIngestADay` | 8,536, 7,140, 6,594, 6,980, 8,057 | 7,079, 7,076, 6,246, 7,243, 8,309 |
| `BenchmarkIngestConclusions`, in which every other claim concludes from two logs | 5,173, 4,413, 5,140, 4,334, 5,160 | 6,728, 5,194, 4,868, 5,132, 5,866 |

The lab's traffic costs the same. The second is slower in four rounds of five, by 15% in the mean, which we put down to the posting.

`BenchmarkReads`, with 30% runs and 2% retractions, one run each at cf18779:

| µs | Mixed, before | After | Hot, before | After |
| --- | --- | --- | --- | --- |
| A claim, now with `stands` | 31 | 31 | 28 | 37 |
| A finding | 117 | 94 | 34,800 | 30,400 |
| `explain` | 685 | 1,095 | 34,500 | 38,000 |
| A page of the newest | 699 | 668 | 702 | 780 |
| A watch that follows 200,000 claims | 834,000 | 999,000 | 151,000 | 349,000 |

## How it is checked

The plain walk judges a finding's claims straight from the rule. The old random traffic seldom had two conclusions on one run, so there is a second kind that crowds them into a few findings and runs. It is checked after every claim,
and a watch must tell each count that the finding has had. Both passed at the first try, so we switched nine parts of the code off in turn. Three went unnoticed: forgetting a long walk at a retraction, dating a run again when its first
report goes, and the shortcut for a watch that is far behind. Each has a test now.

One wrong guess was caught by expiry's tests: a resolve of a relay has no role and is no relay, and so was dropped from a pinned finding.

## What is left

A chain whose links are each in a finding of their own shares no walk between them. Once its origin has retracted anything, to read one link costs the roots beneath it, and a watch with `min_count=1` reads them all.
[cold-reads.md](cold-reads.md) mends that for chains without runs, and the slower reads above.

Topic: Counting
