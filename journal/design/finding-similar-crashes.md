# Finding similar crashes

A model that used echomem as a new user met one dangling pointer as three findings, with no hint that they were one bug. All three were freed in
`drop_name`, but a search for that found nothing: only subjects were searched, and every word had to match. An agent had to publish to learn whether its crash was known.

## Where the postings live

| Option | Result |
| --- | --- |
| Bleve 2.6.3, storing nothing | 32 µs and 117 bytes a claim, against a budget of 1 µs and 15 bytes. |
| An index of its own that follows the store (the prototype) | 0.62 µs and 11.6 bytes, and 1.1 µs more to read first claims back from the log. It would need its own rules for a rebuild, a full disk, damage and expiry. |
| One more table of the store's index | Chosen. It is committed, replayed, mended and sieved with the rest. Terms are taken where claims are read ahead, off the writer. |

The open batch is closed at each commit, so nothing else has to be recovered. Small commits make small batches, which cost more.
This is the table alone, fed the findings of 1 million claims of a generated triage lab, 26% of which start one (one run each, on busy cores):

| Words kept | Bytes a claim at a commit every 100,000 claims | 16,000 | 6,000 | Prose: top-1 | Top-5 |
| --- | --- | --- | --- | --- | --- |
| 24 | 14.7 | 16.0 | 18.8 | 55% | 69% |
| 20 | 13.8 | 15.0 | 17.5 | 49% | 64% |
| **16** | 12.7 | 13.8 | 16.0 | 49% | 64% |
| 12 | 11.3 | 12.4 | 14.4 | 52% | 64% |

With 16 words that took 0.79, 1.04 and 1.29 µs a claim. So a node whose disk is cold, and commits every 6,000 claims, is over both budgets. So is a lab in which
most claims start a finding, since a finding costs up to 17 postings of 5 bytes. On a quiet machine, rebuilding the index of 2 million such claims on one core took
9.76, 10.26 and 10.32 µs a claim, against 9.59, 9.40 and 9.31 before: 0.85 more by the medians, and 1.01 in the worst pair. On 16 cores it took 7.6-9.6 s, against 7.9-10.8.

## Which words

The prototype kept a text's rarest words, by a 1 MiB table of counters that a restart would lose. Keeping the longest needs no state, and I expected it to do worse.
It did better: asked for this journal's 1,043 bug reports with 67 lines of an old list of known issues, the prototype had 39% first and 51% in the top five. So few questions cannot tell 12 words from 20.

## The score of a crash

A generator writes C programs with eight sorts of bug, shared helpers, two compilers and two revisions, and collects their AddressSanitizer logs. Only logs with a new subject
are scored. *False* is a sure answer about a bug that the lab lacks. A model wrote both the generator and the ranker, so expect less on real crashes.

| Change | Seeds | Top-1 | Top-5 | Sure and right | False |
| --- | --- | --- | --- | --- | --- |
| The prototype: blame by rarity, in three frames of each stack | 1, 2 | 75-78% | 87-90% | 42-44% | 5-12% |
| Four frames, rarity within a file, 32 findings read | 1, 2 | 82-84% | 93-94% | 45-49% | 7-13% |
| The same | 1-3 | 83% | 93% | 48% | 10.6% |
| Scaled by 1.2, less 0.4 of the blame of a suspect that they do not share | 1-3 | 84% | 93% | 53% | 8.1% |
| Less 0.6 of it | 1-3 | 84% | 93% | 44% | 3.4% |
| Chosen: less 0.5, and the scale grows from 1 with the project's crashes | 1-4 | 84% | 93% | 53% | 5.5% |

Most false answers were two short buffers that one innocent function read, which is why a rival suspect lowers the score. By the formula, a fixed scale of 1.2 would call
a project's first two crashes in `get_u8` one bug, so it grows. Three seeds were then run once, through `import` and `similar` on a real node:

| Seed | Top-1 | Top-5 | Sure and right | Sure and wrong | False | ClusterFuzz's rule: top-1, top-5, false |
| --- | --- | --- | --- | --- | --- | --- |
| 7411 | 80% | 90% | 46% | 5% | 8% | 37%, 44%, 68% |
| 52906 | 80% | 89% | 48% | 7% | 5% | 33%, 39%, 77% |
| 880123 | 73% | 86% | 45% | 8% | 8% | 33%, 39%, 75% |

A bug that is in no stack was in the top five 3-5% of the time, so nothing is joined automatically. A sentence that names the guilty function found its crash in the top five 85-89% of the time.

## What real crashes showed

Mutated fonts crashed stb_truetype in 801 logs of gcc and clang, with 22 subjects. A model labelled those as 12 bugs, by the function with the unchecked read, and each subject was asked about with the others known.

- **One missing bound gave both a SEGV and a heap overflow,** which the generator never does. None of the 17 subjects with a twin got a sure answer. Taking a SEGV far from address 0
  for an overflow made that 8, and the right bug first in 16, from 14. With the final scale 10 are sure, and 2 of 22 get a sure answer when their bug is taken out: both blame `ttULONG`, a helper that only three subjects have.
- **The last part of a name was not enough.** In the importer's own logs of C, C++, Go and Rust, `Warp::at` and `Weft::at` were surely one bug. Classes are now compared where both stacks give one.
  With that, and paths that have spaces, 62 of 65 crashes find their twin from another build first, from 58; the prototype found 52.

Both sets led to changes, so neither is a blind test.

## Time

Over HTTP, with the store in memory and the machine's cores more than twice oversubscribed. Each kind was asked 100 or 120 times, in one run on the small store and two on the large.

| Claims | Crash: median, worst (ms) | Id | Prose |
| --- | --- | --- | --- |
| 20,000 | 0.6, 10 | 0.6, 20 | 1.2, 12 |
| 15 million, in 3.9 million findings | 11-12, 46 | 10-11, 45 | 12-13, 43 |

Of the 20 findings with the most claims, the slowest took 212 and 241 ms. A match comes with its count, and the first count of a large finding after a start goes over all of it, which is the likely cause.
A cold disk was not timed; the prototype took 48 ms there. A look-up reads a 4,096th of the table, so the time grows with the store.

## Not done

Only a finding's first claim is indexed, and that differs between nodes. A closed batch keeps the newest eight postings of a term, so an older finding with only common terms is found by its exact subject alone.
A reason gives no number such as "2 of 70", since hashes can clash and the counts are rough.
