# Folding a large finding

Topic: Counting

**The problem (bug 7003).** A reader kept every step of a finding in memory, and a second copy as the *home* of its roots: about 700 bytes for each run.
One crash with 2 million runs took 1.5 GiB on a node that only read it. In the manual's 1 GiB, a node with a pager died at every start. A model's outside test found it.
Fuzzers make this the usual case: a shallow bug is hit by every job until it is fixed.

## Options

| Option | Verdict |
| --- | --- |
| Pack the structures | Not built. By adding up fields, about 150 bytes a run are left, so 10 million runs still take 1.5 GB. |
| Keep the same arrays in a file | Not built. No rule could go wrong, but each new name is a random read in gigabytes, and the cost still follows the finding's size. |
| Refuse an origin's millionth run | Not built. It changes counts, needs a feature level, and stored findings must still open. |
| Stand-ins: four made-up claims for each origin, which carry its times | A prototype matched the numbers of 20,000 random findings. It rests on "a claim's lateness is one number", which [the new rule of resolves](a-resolve-lists-what-it-closes.md) ended while this was being written. |
| Keep the contested claims, and omit the rest | Not built. If two agents import every log, all are contested. |
| **Keep a few real claims, in whole groups** | Chosen. |

## The design

A *group* is the claims that runs, reports and keys connect. Given the retractions and resolves, an evaluation of whole groups gives each claim its true status.
So the step cache of a large finding is a subset of real claims, and the unchanged `counting.Evaluate` judges it. The fold knows no rule of counting. It sorts observations into
classes by enrolment, method, status and openness, and keeps each class's lowest and highest id and earliest and latest date. Copies and the new resolves were merged meanwhile, and needed no change to it.

- **Lists.** From its 16,385th step a finding's steps are listed by name, signer, role and evidence (`tally/steplists.go`). The writer looks nothing up, and smaller findings pay nothing.
  Readers list the first 16,384 in memory, so the writer never reads back.
- **Appending.** A new step is appended as before, unless it has a name of an omitted claim, comes before an extreme of its group, or is a resolve or a retraction that bears on omitted claims.
- **Folding again.** That costs what the cache holds. If an extreme has then left its class, or its origin has retracted or been voided, that origin's steps are read again. A resolve has everyone's read again.
- **Readers that are behind.** A fold has no history from before it was made. A finding keeps six, and forgets the one that lies nearest after another.
- **Homes** are of one group. Where the old code asked the whole home whom a retraction had reached, the new one takes all who share a group with its origin.
- **`own_evidence`** is exact, from the lists. What witnesses share is looked for among their first 4,096 claims with evidence.

The latest 2,048 claims are kept and are never extremes. Without that, two agents that race to import one log would unseat an origin's latest claim again and again, each time at the cost of all its steps. That was reasoned, and not measured.

## What went wrong

Each seeded test of the store now also runs in worlds where a finding is large after 2 to 17 steps, against the plain walk. That found:

- **A retraction has its parent's run in its step.** A kept retraction so made that name look complete, though its group had been omitted, and a late copy stood. One seed in 25 showed it. Only statements have names now.
- **Moving names between caches lost their text,** so `copy_of` had no run. The joined step cache had never needed it.
- **The first 16,384 claims' evidence took 50 MB** at 64 pieces each, where the test allows 16. An entry went from 24 bytes to 10, and endings are listed only for those who search by them.

## Figures

Two real nodes and one crash with a million runs by five agents. 4fc47e43 and 61bbd598 ran in turn on a quiet machine of 32 cores, three times each. The figures are private memory in MiB.

| Beside the runs | Node | 4fc47e43 | 61bbd598 |
| --- | --- | --- | --- |
| One conclusion (homes by group alone) | Only read | 825, 805, 803 | 118, 114, 103 |
| | Publisher | 161, 165, 165 | 170, 171, 166 |
| One resolve (the fold alone) | Only read | 620, 581, 605 | 158, 181, 163 |
| | Publisher | 334, 330, 344 | 157, 185, 162 |

A read after each 100,000 new runs took 0.8 to 1.2 s with the conclusion, and now takes under 0.05. With the resolve it took 0.4 to 0.6 s, and takes 0.5.

One node with ten million runs, each with a URI, on a busy machine, once. Its memory peaked at 316 MiB.

| Step | CPU, s |
| --- | --- |
| The first read after 2 million new runs | 25 to 39 |
| A warm read; a copy of an old run; a new watch's first event | 0.01 or less |
| `explain`, with exact `own_evidence` | 0.09 |
| The first read after one of the five agents retracts, or gets a void | 36 |
| A resolve | 367 |
| The first read after a kill | 177 |

So memory is bounded, and time is not yet. `BenchmarkFold` gives 5.9 µs a run for a cold fold of 300,000: a third is looking up names, and a fifth the evaluation. No step stands out.

## What is left

- **The first read after a start goes over the whole finding,** and so does the first after a drop has thinned it. A watch that comes to the finding waits for that. [The fold is now saved](saving-a-fold.md), which ends the first.
- **A resolve goes over it twice,** once to list what it closes.
- **Expiry still loads all of a finding that it thins,** under `--total`, and all of one whose evidence it weighs.
- **Derivations, retractions and resolves are never omitted,** and a kept group is kept whole. So one run name given a million times costs a million.
- A watch that replays a large finding folds it again at each retraction by a witness.
