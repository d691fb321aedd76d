# Reads that cost what they return

**The problem.** In a store of 15 million lifelike claims, ordinary reads took milliseconds, and these took from 4 s to over 20: a finding with 3,726 witnesses,
`--min-methods 3`, a joined threshold, a search for two common words that never meet, and a new watch with a prefix.

## What was built

| Cause | Change | Not chosen |
| --- | --- | --- |
| Each step's run was a page of the notes. Folds and homes also went row by row, over relays too. | From its fifth step on, a finding's covering entries have the digests of their names, and folds and homes read those. A run's text is read only to name an original. | Digests in every entry: most findings have few steps, and would pay 16 bytes for one read. |
| `--min-methods` evaluated every finding with that count. | A list for each number of methods. The writer looks a method up only when it differs from the last step's. | Short hashes in the head: a collision would hide a finding. Whole ones would lengthen a head that each relay rewrites. |
| A joined threshold looked up every linked subject after each start, and evaluated all their findings. | The writer lists linked findings, each with its witnesses and methods. A reader sums those over the backed links, and evaluates only groups that could pass. | Sums by group in the writer, which would then walk links for each new witness. |
| A sparse search began again for each page and each zone. | Readers remember the blocks that a search read in vain. | Letting the first pass finish: no page could end during it, and a repeat costs as much again. |
| A watch, and a list by count, tested the wording last. | A finding with over two steps has its wording tested first. A watch with a rare prefix starts from that. | Always starting from the prefix: a common one then costs a read for each finding of count 1. |
| A new watch gathered events for up to 2 s. | It sends what it has after 25 ms. | |
| Witnesses, evidence and the roots of derivations were read one after another. | Once a read has waited for the disk 64 times, up to 32 helpers join it. For roots they only fill the system's cache. | Each derivation's root in its covering entry: by the profile it would spare about a quarter of the reads. |
| A list evaluated one cold finding after another. | The same helpers evaluate its next 32 findings, which fills the caches. | |

## Figures

8607e6dc and 8d5f874e ran in turn on a quiet machine, three times each, with a node on four cores and 3 million lifelike claims. Cold is a new process with its files dropped from the system's cache.
A list is 50 findings, and a watch its first 10 events. The ranges are in ms. A first try with 15 million did not fill its stores in the time allowed.

| Read | Cold, before | After | Warm, before | After |
| --- | --- | --- | --- | --- |
| The hot finding's numbers | 254-278 | 19-37 | 0.8-1.1 | 0.9-1.0 |
| Its subject | 619-734 | 184-228 | 12-15 | 12-15 |
| Its `explain` | 1,103-1,226 | 535-567 | 60-63 | **73-78** |
| An ordinary `explain` | 13-15 | **19-46** | 1.3-1.8 | 1.6-1.7 |
| `min_count=2` | 4-15 | 4-6 | 2.3-3.7 | 2.6-4.7 |
| `min_nodes=20` | 1,216-1,403 | 298-364 | 23-28 | 24-35 |
| `min_methods=2` | 81-94 | 10-13 | 31-50 | 5-6 |
| `min_methods=3` | over 4,000 | 411-484 | over 4,000 | 72-85 |
| Joined, count 2 | 708-774 | 17-22 | 2.4-2.7 | **2.9-4.4** |
| Joined, count 20 | over 4,000 | 312-686 | over 4,000 | 30-48 |
| `sort=count` | 1,822-1,955 | 506-678 | 59-65 | 58-82 |
| The same with a verdict | over 4,000 | over 4,000 | 986-1,337 | **2,030 to over 4,000** |
| The sparse search | 309-354 | 319-408 | 114-139 | 2-3 |
| A new watch, count 20 | 2,008-2,034 | 152-185 | 1,425-1,999 | 32-35 |
| The same, count 2 with a prefix | over 2,600 | 29-31 | 1,150-1,505 | 28-30 |

The list by count with a verdict is mended below. The causes of the two slower `explain`s were not found. A profile of the hot one has none of the new code.

The index grew by 2.0%. A claim of a refill took 14.7, 16.3 and 16.4 µs of CPU before, and 16.7, 16.1 and 18.2 after. In a rebuild it took 10.1, 10.8 and 10.6, and then 10.8, 11.5 and 14.3.
The host starved the last run of the new code. So a claim costs about 0.7 µs more, which these runs hardly tell from their noise.

With 15 million claims there are only single runs, on a machine whose load was 80 to 220, and the later ones had more cores. The MiB that a cold read took from the disk depend less on that.

| Read | Cold ms, before | After | MiB, before | After | Warm ms, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| The hot finding's numbers † | 5,925 | 492 | 323 | 3 | 2 | 3 |
| Its subject | 12,749 | 1,969 | 411 | 150 | 293 | 97 |
| Its `explain` | 503 at 7,048 | 2,761 | 542 | 357 | 1,446 | 224 |
| `min_nodes=20` | 5,892 | 672 | 390 | 82 | 29 | 63 |
| `min_methods=3` † | over 8,000 | 382 | over 159 | 9 | over 8,000 | 18 |
| Joined, count 2 † | over 10,000 | 53 | over 366 | 0.4 | 9 | 5 |
| Joined, count 20 | over 9,000 | 891 | over 447 | 73 | over 8,000 | 59 |
| Joined, 3 methods | over 8,000 | 2,264 | over 355 | 146 | over 8,000 | 178 |
| `sort=count` | over 9,000 | 3,293 | over 601 | 495 | 1,170 | 622 |
| The same with a verdict | over 11,000 | 3,508 | over 307 | 273 | over 8,000 | 201 |
| The sparse search † | over 8,000 | 2,087 | 249 | 249 | over 8,000 | 5 |
| `next`, with the hot prefix † | 503 at 6,798 | 1,842 | 332 | 99 | 1 | 1 |
| A new watch, count 20 † | 2,013 | 237 | 76 | 15 | 2,355 | 29 |
| The same, count 2 with a prefix † | 4,413 | 32 | 92 | 2 | 1,142 | 33 |

† Before lists had helpers. Those alone took `min_nodes=20` from 2,646 ms to 672, joined count 20 from 2,133 to 891, and `sort=count` from 5,260 to 3,293.

## What is left

Seven of those reads still take over a second cold. Helpers do not lessen the reads of the disk, so a rationed disk gains only what the MiB show.

- Each derivation of a listed finding costs its row and its root's, for `cited_withdrawn`, and nothing remembers that. It is half of a hot subject and of `sort=count`.
- A large finding's `explain` reads the evidence of its first 16,384 steps from the log, after each start.
- The sparse search expands the whole catalogue once. A threshold of a group, above 2, goes over the whole list of linked findings.
- A profile of [4924](../bugs/4924-conclusions-are-slower-to-evaluate.md) showed nothing that stands out, so it was left.

## What went wrong

- **A verdict with just under 65,536 findings had them all evaluated** before a list by count gave one, and testing the wording first made that dearer. The larger store had hidden it, since its verdict had more.
  Such a list now goes by bands of counts too. With the 3 million claims in memory it took 232 ms, and then 77 (one run).
- **Two lists were first met by seeking each to where the other had come.** A seek costs 20 µs, and the next entry 40 ns. `min_count=5&min_methods=2` went from 89 ms to 632, warm.
  It now passes up to 512 entries before it seeks, and takes 28 ms. Those are single runs on a busy machine.
- **Helpers at first ignored ingest.** Each read could have 32, where the node otherwise keeps few reads in the disk's queue, and they were started by a guess from the time of four tries.
  The node now has 32 in all, they stop while ingest reads the disk, and the system says when a read has waited.
- **A step first pointed to its names,** in memory that the next step reused, and two callers keep steps. It now holds them.

Topic: The store
