# Counting standing claims without a walk at ingest

## The problem

A finding's count used to be the size of a set that only grew: each observation added its signer. Retractions, voids, runs and own
conclusions end that. Whether a claim stands now depends on claims and records that may come later, in any order. A retraction can
arrive before a backdated claim that it withdraws. A revocation can cancel a retraction, and so raise a count. Withdrawing the
original of a run makes one of its copies stand. The count must still be a function of what is held, and every node pays for
whatever ingest does, though few read any one finding.

## Options

One design was built (2dcb8b3). The notes of that day were lost, so the others are weighed here after the fact, from the code. None
of them was built or timed.

| Option | Why not |
| --- | --- |
| Keep each finding's exact count, and repair it at ingest | A retraction would go over its origin's claims and their runs' copies, in the one serial step. A record would rewrite every finding that its agent touched, and the index would depend on the records, which nodes get in different orders and which can be copied in. |
| Walk a finding's claims at each read | Ingest is free, but a list of 100 findings reads them all, relays included, and a watch does so for each claim. |
| Keep a table of (finding, origin) and of (finding, run) | Two more lookups and writes for each statement, for cases that most findings never have. |
| **Write only facts that nothing can change, and let readers apply the rules** | Built. |

## How it works

- **Own conclusions need no walk.** Each row already has the set of enrolments beneath it. A derivation is its signer's own if that set is
  just the signer. Its run is the least of its parents' runs, which are the least of theirs.
- **A step** is a claim that can change a count: any but a relay. It is stored with a link to the finding's step before it, and a sum of the steps
  so far, as if nothing had been withdrawn: who could stand, the first and last times, and whether there is any run or retraction.
- **For most findings the sum is the answer.** With no retraction, no void in its span, and no run among several enrolments, a reader takes
  the revoked out of the set and counts its origins.
- **Otherwise a reader reckons.** It loads the steps once into a dossier, and package `standing` works out each one's fate, a claim at a time and in
  any order. Dossiers of 12 steps or more are kept, up to 64 MiB, so a later reader pays only for new steps. A new record starts the reckoning again.
- **The sum is an upper bound,** so the lists by which `min_count` finds findings are written once and never repaired. A reader checks each candidate.
- **A watch remembers only a position.** Steps link back, so it can work out how a finding stood before a claim or a record, and report the
  difference. That is why each fall comes once, across restarts. After a record it looks only at its agent's findings (9ddbe0c).

## Measured

`BenchmarkReads` in `internal/store`, 200,000 claims, on a busy machine, one run each. "With runs" is 30% of observations with a run and 2% retractions.
The hot traffic is one finding with 4,000 witnesses.

| µs | Mixed | With runs | Hot | With runs |
| --- | --- | --- | --- | --- |
| A claim | 18 | 25 | 11 | 13 |
| Its roots | 40 | 60 | 19 | 23 |
| A finding and its witnesses | 131 | 92 | 17,000 | 21,000 |

The mixed columns are from just before 768b825, and the hot ones from 1bf8c88. [reading-ahead.md](reading-ahead.md) has the cost at ingest.

## `explain` on a busy finding

`explain` now looks at all of a witness's claims, where it used to look at the first. On one finding of 96,000 claims and 1,974 witnesses that
made it 108 ms over HTTP, against 46 at 9f18561, and it made MCP's `search` and `relay`, which explain what they return, 70 to 110 ms against 20 to 24. The
evidence was already kept in the dossier; three quarters of the time went on grouping it again for each request. Since e30528d:

- Only pieces whose URI or hash has been given twice are grouped, and the groups are kept until the finding grows.
- A subject's key carries a byte of its verdict's hash, so of up to 1,000 rivals only those that can be listed are read from the log.
- Only the witnesses that will be listed get their claim's id, which takes a read and a hash each.

The first two brought it to 39 ms, and MCP to 23 to 25; the third came after that run. The first request after a start still reads every statement: 258 ms.

On the store of `bench/store`, whose hottest finding is small, it takes 1.11 to 1.28 ms at cbd5bba and 0.89 to 1.25 at 9f18561, in three alternating runs on a quiet machine.

## How it is checked

The oracle in `oracle_test.go` is a plain walk that shares no code with the store. Until f6bc666 it was held only against one store at a time, and the
watch only against claims that came in order. `TestEveryNodeEqualsAPlainWalkThroughSplitsRestartsAndARefill` closes that: three stores with a watch
each, shuffled delivery, splits, power cuts and a wiped disk. It found nothing.

Topic: Counting
