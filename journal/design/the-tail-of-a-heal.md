# The tail of a heal, and covering one's own side

**Neither change described here is in the product.** Both landed and were taken out the same day: the shorter tail (356cd6f, by 003a04c) and receipts (651ad4f, by 500d97d).
Only `bench/heal -orphans` stayed (ee5283e). Every figure is from one run, on a virtual machine of 8 EPYC cores with IFMA unless it says otherwise. None was taken beside 6bb436f.

## Where 57 s went on 800 nodes

From the logs of d5bfaaa ([real-machines.md](../measurements/real-machines.md)):

| Seen | Cause |
| --- | --- |
| The large pull took 27 s on the median node and 45 on the slowest, for 383,000 claims. | CPU: 35 µs of a half core's share for each. Serving none, one or two others made a second's difference. |
| 1,832 further pulls of 4,000 to 34,000 claims followed. In the run before, comparing was 45 to 65% of the CPU in that phase. | Claims that the heal releases from pools lie all over the range of ids, so each comparison reads every id. Any pull of over 64 stays off the trees, and so leaves a gap that calls for more. |
| Both trees were 13 or 14 deep, and the last claims came just after nodes moved, at 52 to 54 s. | The split fell between the two halves of the hosts, so one side had no inner node of each tree. Nodes do not move in a heal. |
| Named claims trickled in. | A link has one Want out, for one frame, and one that is in vain costs 100 ms. |

`bench/heal -nodes 112 -agents 2240 -cores 0.0714 -minutes 1 -fill 2000 -orphans 0.2 -rate 0 -v` shows the same tail. Without `-orphans` nothing is released, which is why the benchmark had missed it.

| Variant | Claims short | Agreed, s |
| --- | --- | --- |
| 877f70c, nearly | 64,000 | 62, of which about 25 after the slowest pull |
| Moves in a heal, and later pulls named on the trees | 64,000 | 72 |
| Those, sparing peers by their counts, and a frame gives up asking after 0.9 s | 49,000 | 37 |
| Those, with one Want for all overdue frames in place of giving up | 49,000 | 32, about 3 after the slowest pull |

So the queue of Wants was the main cause here, and the product has the rule that gives up (e3bf0e5). That rule alone was not timed on this benchmark. The sizes differ, so only each pair of rows compares.

356cd6f also held these:

- **No search in an overload.** A search for a turn needed a large backlog, or trees that had just lacked a quarter of the lab. It was tested only in the simulation.
- **One `gap` function** for the pass over the roster, called once.
- **The first answer's counts** said which peer to spare. Nodes that had finished had been sending 13 to 18 KB of prints each to an inner node that had not.
- **A part from a peer that is still filling needed a turn.** Sixteen seeds of `TestAPolicyHardlySlowsAHeal` took 12.2 s on average and 13.5 at worst, against 12.5 and 14.6.
- **A Want left out what a pull was fetching.** On one seed a leaf received 1.79 blocks for each that it gained, and with this 1.09.

**Why it went.** It was landed after one seed of the simulation, and without the check that each rule's scenario fails without it. Seeds 2 to 4 failed, and five scenarios no longer needed their rules.
One failure was real: each small part from a crawling peer restarted the wait that earns a shared turn. The others passed their limits by 2% or less. Land its parts one at a time, each on all four seeds and `-rules`.

## Receipts

No watermark passes a link that has left a backlog out, so `connected` falls to 1. Mending that within watermarks takes three rules ([slowest-node-in-a-heal.md](slowest-node-in-a-heal.md)), and fails when a node moves.
So in a heal each node sent the ids that it had acknowledged along both trees, twice a second. Whoever had covered it, and held all those since, still counted it as connected.

| Lab | The least `connected`, worst node; median node | Its own side |
| --- | --- | --- |
| Simulation, 16 nodes; no count was ever too high | 8 | 8 |
| 4 nodes on half a core | 2 | 2 |
| 16 on half a core | 2; 3 or 4 | 8 |
| 32 on a quarter | 1; 4 or 5 | 16 |

So they did not do their job on real nodes, though live claims came within 0.8 s. One flaw was that a broken chain could never start again. Mending it changed nothing, and we did not find the cause.

**They also made a starved lab refuse reads.** On 160 nodes and four cores, 93 nodes did so with receipts and none without. A node spent 0.8 s of CPU against 0.6, and the heal took 31.5 s against 27.3.
Each node handles every node's receipt twice a second in each tree, whatever the load. We infer that this is the cause, and took no profile.

No design can keep the promise whole: a node of one's own side may acknowledge a claim that cites the backlog.

## What a claim costs

Four nodes on half a core under the lab's peak, 1.24 million claims short, agreed in 58 s. That is 23.6 µs a claim, where an hour's split in 50 s allows 10.4. The cores were never idle.

| Part | µs | Part | µs |
| --- | --- | --- | --- |
| The live load, for its 25 s | 3.3 | Decoding and hashing | 1.4 |
| Commits and merges | 3.3 | The collector | 1.2 |
| Writing the log | 3.2 | Reading the log, the link's two ends | 2.0 |
| Signatures | 2.6 | Looking up ids, planning, the ledger | 1.5 |
| Reading ahead | 1.6 | The range tree, comparing, repair | 1.1 |
| The tally | 1.6 | The rest | 0.9 |

A smaller heal wrote the log in 0.7 µs, so we take most of the 3.2 for the virtual machine's first touch of each page. With no live load and 480,000 claims, a claim cost 15 to 17 µs.
Signatures, hashing and counting alone are 7.2, so no one change reaches the aim on this machine.

| Tried, in no commit | Result |
| --- | --- |
| Dropping the log from the page cache behind the writer; checks on the writer's goroutine; one processor; wide tables with IFMA; commits of 96 MiB; fewer merges | Each 7.1 to 10.2 s of CPU against 8.0 and 8.1, three labs at a time: noise. Five together gave 6.5 against 7.1. |
| A check worker yields after each piece | A live claim reached its own half in 328 ms at the median and 819 at most, against 582 and 2,130, on 16 nodes. Live claims had waited for the writer, which waited 10 ms at a time for a processor. |
| That, and one worker on two processors | 44 and 647 ms, then 154 and 754. **Worth landing first.** Its price on two real cores was [measured later](cost-of-a-backlog.md#live-claims-beside-the-checks). |
| A batch equation, on paper | Over 16,384 signatures of 4,000 keys it takes about 350 multiplications each, 195 of them to decompress R, against 595 with wide tables and 880 without. That is about 12% of a refill with AVX2, and 4% of a heal with IFMA. Over 4,096 it gains half of that or less. |

## Wrong guesses

- That the simulation would show the tail. With a price for each id read it showed only slow nodes that serve two, and took minutes.
- That deep trees and gaps were most of it. Mending those alone made the benchmark slower.
- That receipts cost little because they are small. Their number grows with the lab, and they were tried on a starved one only after they had landed.

Topic: Repair and readiness
