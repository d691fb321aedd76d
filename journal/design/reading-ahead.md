# The tally's share of a claim

## The problem

The store and log have 3.5 µs for a live claim, and the serial step of catching up 1.5. At 6dea189 the tally's `Apply` alone took 3.3 µs in a profile of 16 live nodes, and
2.3 in a refill, all of it in the serial step. Its tables then cost another 0.9 to flush and merge.

A claim of the mixed traffic has about 1.2 parents. Its work is a chain: a parent's row, its note, its finding's head, that finding's last step, the step's sets. By count that is about seven
cache lines at random, or reads of a file where they are old, and about 125 bytes appended. One after another, at 100 ns or more each, the misses are 0.7 µs; overlapped they should be a
fifth of that. So we put the roofline at about 0.4 µs with the instructions. It was not reached.

## What was tried

`BenchmarkApply` in `internal/store/tally`: the tally alone, ns a claim, as reading ahead + `Apply`. "Live" is 80,000 claims in waves of 128, with the caches swept between them. "Catching up" is
600,000, read 16 waves ahead. One run each on a shared machine, whose noise is about 15%.

| Change | Live | Catching up | Commits |
| --- | --- | --- | --- |
| Before (34691cc) | 2,690 | 2,140 | 470-600 |
| Take each link of the chain for a whole wave, on any core, from a snapshot (456f195) | 1,280 + 790 | 1,060 + 890 | 500-590 |
| Splice a few members into a large set without decoding it (b12976e) | 1,220 + 690 | 1,050 + 730 | 480-520 |
| Post signers in groups of 16, and first levels by block (532360f): 0.33 postings a claim, from 0.64 | 1,080 + 640 | 970 + 840 | 460-470 |
| Old pages through memory maps (2fd3f88), and sets fetched in two passes (f6bc666) | 810 + 730 | 590 + 730 | 370-430 |

What was read ahead may be stale by the time of `Apply`. Rows and steps never change, so each is used only if its seq is the one that `Apply` has come to. A table's answer is a hint, and the
writer searches only what was written since. A test shows that the index is the same, byte for byte, however early a wave is looked at.

On a quiet Zen 3, at cbd5bba, three runs:

| ns a claim | Reading ahead | `Apply` | Commits |
| --- | --- | --- | --- |
| Live | 965, 976, 932 | 837, 799, 801 | 492, 445, 473 |
| Live, 30% of observations with runs and 2% retractions | 871, 1,032, 900 | 898, 1,089, 915 | 424, 477, 457 |
| Catching up | 927, 870, 750 | 1,315, 983, 905 | 1,034, 521, 565 |

## The benchmark flattered it

In a real lab the gain is small. Half of 80 nodes ran with reading ahead switched off, for 60 s, on a busy machine (ad57dab):

| µs a claim a node | Reading ahead | `Apply` | Both | Signatures, as a yardstick |
| --- | --- | --- | --- | --- |
| Off | | 3.4 | 3.4 | 3.4 |
| On | 1.2 | 1.8 | 3.0 | 2.9 |

Against the yardstick that is no gain at all. A store of a minute's claims is nearly all in memory, the second pass has memory of its own to miss on, and in the profile the prefetch
instruction itself stalls. We take that to be address translation, which is dear in a virtual machine and overlaps poorly; there are no counters here to show it. It stays because it halves the serial step, and moves the reads
of a full store to any core. A lone claim has nothing to overlap, and skips it.

## What failed

None of these was committed.

| Guess | Trial | Result |
| --- | --- | --- |
| Leave findings, subjects and postings until someone reads, and do them in bulk | Not built. Its bound was timed: waves of 4,096 in place of 128 | 1,580 ns against 2,070, and feeds need the rows at once, so about half of that gain is left. Not worth a second, lagging state that reads must wait for. |
| The atomic store of a hash cell drains the store buffer | A plain store, three runs side by side | 800-940 ns against 760-950. |
| The writer misses on what another core read ahead | Prefetch it all first, on half of 80 nodes | `Apply` 1.56 µs against 1.71, but decoding, which did not change, 0.98 against 1.06. |
| A row's page of 1 KiB is too much to fetch and checksum | Pages of 256 bytes, and blocks of 32 entries, at 3 million claims, twice | 5.66 to 5.86 µs of store against 5.94 and 6.02. Within the noise; not tried at 100 million, where it should matter more. |
| Relays could add to a head blindly, with no lookup | Weighed only | A reader would have to look in every run, so reads would be slower than the release's. |

Counted with callgrind, the instructions are spread thin: no function of the tally's has over 300 a claim.

## Also

- A feed allocated an id for each event and a buffer for each step. Without them (1bf8c88) its reading costs 0.14 µs a claim on 100 nodes, and the write to the socket is the rest.
- Each agent's first retraction copied the map of all who had retracted: 1% of a heal on 800 nodes. Readers now share one map that only grows (768b825).
- Signers are posted a page at a time, and readers scanned the rows of the unfinished page. That made the list of a quiet agent's claims take 1.1 ms, against the release's 0.55. The page's signers
  are now kept in memory, which also spares the writer reading the rows again. It is still 0.51 to 0.66 ms against 0.45 to 0.58. We guessed at the search through every enrolment's name,
  but a compact list of their hashes changed nothing that we could measure. [It did](slower-reads.md), once the builds took turns call by call.
- At 100 million claims reading ahead is 30% of the store's CPU, against 16% in a small store: a third of it the filters that say a finding is new, and a third fetching and checking old pages.

Topic: The store
