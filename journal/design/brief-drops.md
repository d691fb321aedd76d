# Brief drops

[taking-room-back.md](taking-room-back.md) says how a store drops claims and frees their room, and [cheaper-collections.md](cheaper-collections.md) what that cost.
This is how the drop became short enough for a whole lab to make it together.

## The problem

With one horizon for the lab, all nodes drop within the same second, and must then compare before they cover each other again. A watermark lasts under 5 s.
So a drop that holds comparisons up for longer makes the whole lab refuse reads.

At 6bb436f the range tree was refreshed after the drop, under the lock that every comparison needs. We timed a digest beside each collection (`bench/store -keep`, busy machine):
it waited 23 ms as 79,000 of 2 million claims went, and 137 ms for 318,000 of 8 million. That is 0.4 µs a dropped claim, or 20 s for a quarter of 200 million (extrapolated).

Reading the rest of the turn found more that grows with the store: copying and encoding the set of survivors (25 MB at 200 million), going over every claim since the plan
was made (an hour's, if a cut waits out its grace), and putting all the changed nodes in the index.

## What is done when (2738a11)

| When | Work |
| --- | --- |
| `Prepare`, holding nobody up | The survivors' set and range tree. The tally's repairs, in turns of 2 ms. |
| `CatchUp`, as often as the caller likes | The caller spares what new claims need. The same three take in the spared and the new. |
| The writer's turn | The same once more, for the claims of the last few milliseconds, with a deadline of 10 ms that doubles at each retry. Then pointers are swapped. |
| After it, holding nobody up | The log's list of dropped spans, with the note. The set and the nodes go into the index, a megabyte or so in a turn. The commit. |
| In the background | The room. It gives way to the next commit, and resumes after a restart. |

The caller keeps its own set and only removes from it. Two such sets differ only in pages whose counts differ, so finding what was spared costs a look at each page's count
(3,000 at 200 million) and needs no journal. That is the one term of the turn that still grows with the store.

**A drop shows before it is durable.** The reverse would need the final list of spans on the disk before the turn, and claims are spared up to the turn. A crash in between gives the old
claims with the old note: a node that is one cut behind, which the lab handles anyway. The test cuts the power at every write and flush of a drop and its reclaim, also with no room for the index.

**Orphans.** The pool used to be read before the turn, so a block that came in between lost its held parent. Now the writer reports each orphan's parents to a prepared drop,
which reads the pool only once, and refuses to go on if the caller has not spared them.

## The survivors' tree

| Option | Outcome |
| --- | --- |
| A second tree in the index, under another prefix | Not built. It hashes or copies all survivors at each cut, and abandoned copies need sweeping. |
| Stop saving the tree in use while a drop is prepared | Not built. A grace may be days, and a crash would fold all that time's claims again from the log. |
| Changed nodes in memory, over the index's table | Wrong, as we saw on paper. Old claims that arrive meanwhile can give the tree in use a node where the survivors have a leaf. A checkpoint stores it, and it shows through after the drop. |
| **The same, and a checkpoint hands the fork each node that it overwrites** | Chosen. With that handing over switched off, the test of the tree fails 10 seeds of 25. |

**Runs of dropped ids.** Dropped ids stay in their table until it is sieved, and a scan stops only at the first held id beyond its range. Where nearly everything goes, every leaf's scan
ran on to the end of the doomed. Our benchmark's claims cite widely, so it never showed. With 2 million lone observations, of which 1.9 million went:

| One run each, busy machine | Preparing | The first digest after an old claim came back |
| --- | --- | --- |
| Plain scans | 124 s | 117 ms |
| Scans jump the stretches of clocks that have 1,024 dropped ids and no held one | 0.39 s | 0.5 ms |

The turn took 0.2 to 0.3 ms from the caller's last check. The stretches are kept in memory for the last drop only, and a scan that needs no tree does not use them. So
such a scan can still pass millions of dropped ids, at about 60 ns each, until the sieve has run. It holds no lock.

## On three real nodes

    go run ./bench/store -dir D -agents 1333 -cores 4 -trusted -millions 20 -samples 0 -keep-count 0 -cut 0.25 -cut-for 120s

It fills a store, copies it to two more nodes, and signs a policy under the lab's peak load. It asks each node for its status every 20 ms; the age of `synced_at` is how far coverage lags.
The machine had 32 cores, and a load of 25 to 210 from other work.

| Claims each | Dropped | Oldest `synced_at`, before and after the policy | Statuses not ready with all nodes | Worst node's p99 |
| --- | --- | --- | --- | --- |
| 20 million, each node with its own horizon still (dbe33f2) | 1.8 million | 442 ms, 583 ms | 0 of 20,283 | 106 ms |
| 20 million, with cuts (ae8197c) | 2.6 million | 533 ms, 646 ms | 0 of 15,661 | 152 ms |
| 2 million, with cuts | 0.25 million | 592 ms, 771 ms | 0 of 4,873 | 598 ms |

No read was refused, and no count was wrong. The last run's slow seconds came before its drop, and began before its policy, as the machine's load passed 200.
With cuts, marking and preparing 20 million took 15 s, and the three nodes dropped within 0.1 s of each other.

On a quiet machine, three runs with 2 million each (8d06e35) had a worst p99 of 100 to 109 ms, and an oldest `synced_at` of 590, 1,424 and 662 ms.

**The 1,424 ms was not the store's.** Two labs of 10,000 claims that cut about every two seconds showed it at about one cut in five. We logged each time that a node
put off pulling from a peer: every long spike followed a pull that had found its peer still at the earlier cut. The node then left that peer alone for a second, though it followed within
milliseconds, and no watermark passes until two neighbours have compared. With that wait ended as soon as the peer has followed, the worst age over some 90 cuts was 984 ms,
on a machine so busy that a status took up to 523 ms. So a large store shows too few cuts to find this; run a small one too.

## Cost and room

A cut is due when a quarter of the store is, where it was a tenth. That alone brought collecting to about 10.4 µs a claim on the busy machine, and leaves less disk to trade: the
store already peaks at 1.33 times what it keeps. These ran side by side, keeping 250,000 of 2.75 million claims of 700 bytes, one run each.

| Threshold | Collecting, µs | Peak disk over the need | Kept? |
| --- | --- | --- | --- |
| As they were | 11.1 | 1.48 | |
| Columns lose a prefix when 70% of it is dropped, not 50% | 10.2 | 1.49 | Yes (e385335) |
| The log waits for 70% of a file or 12% of the whole, not 60% and 5% | 10.6 | 1.54 | No |
| A run is sieved at 45% dead, not 25% | 10.6 | 1.52 | A third |

| Also | Why, and what it gave |
| --- | --- |
| A sieve trims values as well as dropping entries (8fc0336) | A posting of signers lists about 130 claims and stayed whole while any did, so the postings grew to four times a new store's. The catalogue's blocks had their own weeding through the writer, at 0.3 µs a claim; it is deleted. |
| One pass over the catalogue finds the living postings of verdicts (8d06e35) | Each posting used to read its block of 16 KiB at random: 0.8 µs a claim in the profile, and a disk read each on a cold store. The set is a bitmap with one hashed bit for each. It keeps a few dead postings, and other ones each time. |
| Small runs move out of files that are mostly unused (93ff806) | The runs of a commit share a file, so a run of a few KiB kept megabytes. A test of the index's size began to fail when the order of work changed. Its sizes showed that it had passed by the luck of its last round: the round before was at 1.6 times the need. |

### Outcome

    go run ./bench/store -dir D -cores 2 -trusted -large -keep 0.25 -keep-count 0 -millions 1,2.75 -samples 50 -copy D2

On a quiet machine with 32 EPYC cores, in turn. Collecting is all the process's CPU while a collection ran, for each claim of the last 1.75 million. The new code had three nodes under load beside it.

| | Collecting, µs | All of a claim, µs | Peak disk, MB |
| --- | --- | --- | --- |
| 6bb436f | 17.3, 13.3, 13.1 | 28.2, 22.3, 22.0 | 430 to 434 |
| 8d06e35 | 7.6, 6.4, 7.8 | 17.3, 15.1, 17.6 | 524 to 532, which is 1.46 to 1.50 times the need |

The need is the claims that a cut kept, at the bytes that each takes in a new store. On the busy machine the same comparison gave 19.4 to 19.8 against 10.4 to 11.1 (ae8197c).

| Labs that kept 20,000 (`bench/expiry -keep-count 0`, ae8197c, one run each) | Peak disk over the need | Peaks from the third span on |
| --- | --- | --- |
| 4 nodes, 20 times the kept, `-topics 10` | 1.38; 1.41 against a wiped node at the end | 32 to 38 MB of disk and 38 to 45 MiB of memory, with no trend |
| 8 nodes, 11 times, one topic | 1.37; 1.26 | 37 to 45 MB and 37 to 43 MiB, rising with the claims that the hottest findings keep |

**Small claims miss 1.6.** Where a block has 180 bytes the index is half of the disk, and it is the more wasteful half. One store that kept 100,000 of 4 million peaked at 1.6 to 1.8 times
the need, with no trend in any table. That was before the sieve trimmed values, and with its threshold at 40%; we did not run it again. Only more frequent cuts would buy much, at the cost in CPU above.

We measured it again with 250,000 of 2.75 million such claims (the command above without `-large`), on a virtual machine with three or four runs side by side. A new store's own size varies
from run to run with its last merges, so the need is the least that we saw: 381 bytes a claim, and 336 since the index's rows were packed.

| | Peak over the need | Collecting, µs |
| --- | --- | --- |
| As it is, before the packing | 1.92 | 7.8 |
| Columns lose a prefix at 50%; a run is sieved at a fifth dead; both, at 40% | 1.72; 1.71; 1.71 | 8.1; 7.9; 8.8 |
| A cut when a fifth is due | 1.80 | 9.0 |
| The same, with earlier sieving (six runs) | 1.64 to 1.80 | 8.4 to 10.2 |
| A cut when a sixth is due | 1.59 | 10.3 |
| As it is, with packed rows (four runs) | 1.73 to 1.79 | 7.8 to 8.4 |
| The same, sieved at a fifth (four runs) | 1.74 to 1.92 | 8.4 to 9.1 |

The thresholds do nothing that shows above the noise. Only a sixth reaches 1.6, and it misses the 9 µs, for large claims too (10.8). We changed nothing, and the sizing rule in the manual allows 632 bytes for such a claim, where the peak was 602.

Topic: Expiry
