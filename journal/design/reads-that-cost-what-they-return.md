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

## What went wrong

- **Two lists were first met by seeking each to where the other had come.** A seek costs 20 µs, and the next entry 40 ns. `min_count=5&min_methods=2` went from 89 ms to 632, warm.
  It now passes up to 512 entries before it seeks, and takes 28 ms. Those are single runs on a busy machine.
- **Helpers at first ignored ingest.** Each read could have 32, where the node otherwise keeps few reads in the disk's queue, and they were started by a guess from the time of four tries.
  The node now has 32 in all, they stop while ingest reads the disk, and the system says when a read has waited.
- **A step first pointed to its names,** in memory that the next step reused, and two callers keep steps. It now holds them.

Topic: The store
