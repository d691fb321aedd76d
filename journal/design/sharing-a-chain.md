# Sharing a chain between findings

Topic: Counting

**The problem (bug 7004).** An agent that concludes from its last conclusion makes a chain, with each link in a finding of its own. Readers shared what they knew of a chain only if
its signer had one key and no void, and no root had a run. Otherwise each finding went down the whole chain: 8,000 links cost a list 20 s, and held up a pager for 54.
Deep chains are the first failure that this project was asked to avoid.

## Options

| Option | Verdict |
| --- | --- |
| Key the shared grades by origin and records | A prototype of ten lines took the list from 20 s to 0.2. A chain over a run, a copy or a retracted derivation stays quadratic. It is part of what was built. |
| Share the last long walk, and extend it | Not built. Lists go newest first, so each link is beneath the last one asked for, and nothing can be extended. |
| Keep each link's whole basis | Not built. Other origins' claims change whether a root is a copy, and how it is dated, so most of it would go stale. |
| Keep, for each link, the set of findings with a root that has no run | Not built. A persistent set costs about 550 bytes a link. |
| **Keep an outline: the few roots that must be judged singly, and one time for all the rest** | Chosen. |

## The design

A root with a run, or a copy, is listed by its seq, and each reader judges it afresh. So the outline holds nothing that another origin can change.
The other roots come to one number, their newest time. They matter singly only in a finding that also has a root with a run, where one of them frees the conclusion from needing a fresh run.
The chain notes which findings it has met of each sort. If it meets a run in a finding that it had summed up, it starts again, once for all such findings of that pass.

Grades are shared for every origin. Those that ask whether a root is a copy are in a second chain, which a change in any home that it asked also shakes.
Each evaluation's own grades, and the outlines' lists of findings with retractions, are gone.

**A mistake.** The first version left a listed root out of the newest time. A conclusion with no run beneath it reads only that time, so it passed for closed if *another* conclusion of its origin
had a run in the same finding. The test of watches over crowded conclusions caught it, on two seeds of 16.

## Figures

One real node and a chain of 8,000 links. 4fc47e43 and 61bbd598 ran in turn on a quiet machine, three times each. The figures are seconds of CPU.

| After | Read | 4fc47e43 | 61bbd598 |
| --- | --- | --- | --- |
| A void | A new watch | 22.8, 23.4, 23.2 | 0.3, 0.3, 0.3 |
| | A list | 21.8, 24.5, 22.1 | 0.1, 0.1, 0.1 |
| A rekey | A new watch | 24.8, 27.7, 26.2 | 0.3, 0.2, 0.3 |
| | A list | 23.3, 25.3, 25.6 | 0.1, 0.1, 0.2 |

With 100,000 links and a void, on a busy machine, once: 3.6 s for the watch, and 1.1 for the list.

## What is left

Past 64 listed roots a reader walks, as before. So a chain that gains a root with the *same* run at each link, each link in its own finding, still costs its square.
A finding's `version` sums over the findings of all such roots, so that would have to change too. With a new run at each link, the walk stops at the 257th.
