# A cheap publish

## The problem

At 9f18561 publishing and confirming a claim cost about 2,000 µs, once in the lab. On 100 nodes that is 20 of a node's 50 µs a claim, and
the largest item. Each node sees 13 publishes a second, so every one starts on a sleeping process with cold caches. Our budget was 600 µs
over both nodes.

Three kinds of run are quoted. Absolute times differ by half between them, so compare only within a table.

- **Profile**: `perf` over a lab of 100, kernel included, 20 s at 1,333 claims a second, on a busy machine with 32 Zen 5 vCPUs.
- **Side by side**: small labs with 13 publishes a second on each node, one for each variant, all at once on that machine and with the
  same seed. The figure is µs a claim over the whole lab. Two labs of one build differed by 1 to 2%.
- **Quiet**: `echomem load --nodes 100 --duration 15s`, variants in turn, on a machine with 32 Zen 3 vCPUs and one disk that ran nothing else.

## Where it goes, and the floor

Profile at b4e194d. The floor is an estimate: the calls into the kernel that no design can avoid at the price that the profile shows, and guesses for the rest.

| µs a publish | Measured | Floor |
| --- | --- | --- |
| Two flushes | 150 | 100 |
| Three writes to a socket, and their reads | 115 | 95 |
| Waking up three times; Go's scheduler and monitor | about 200 | 65 |
| net/http and our headers | 55 | 10 |
| JSON in and out, and reading the claim back | 50 | 20 |
| Sealing, and one lone verification | 60 | 45 |
| Ingesting one claim, twice | 95 | 55 |
| The protocol and TLS | 70 | 30 |
| **In all** | **about 800** | **420** |

Apart from the runtime no part stands out, and none does much work: signing takes 16 µs. The time goes in fetching cold code and data.

## The runtime's monitor thread

It was the largest single item: 1.8 of 20.4 µs a claim a node. `strace` showed why. The first system call after each wake-up wakes the monitor,
which naps, looks, and goes back to sleep. If it finds a flush that has lasted two naps, it also wakes a third thread to take over the
processor. Timer slack stretches the naps ([cpu-per-claim.md](../measurements/cpu-per-claim.md)).

| Slack | Side by side, 30 nodes | Quiet: µs a claim a node |
| --- | --- | --- |
| 1 ms | 1,869 and 1,914 | 48.3 (a new machine), 41.9, 44.1 |
| 3 ms; 4 ms | 1,716 | 39.3, 41.3, 40.3 |
| **10 ms** (1a094d1) | 1,578 | 39.1, 41.4, 37.7 |
| 30 ms | 1,524 | 37.5, 38.0, 38.1 |

These were trials on cc9f007 and just before it. We stopped at 10 ms, because slack is also how late the protocol's timers may be, and how long a goroutine
can keep a processor from the rest. Only a privileged process can give one thread its own slack.

## One processor, until there is work for more

With a second processor idle, Go wakes a thread to look for work whenever a goroutine becomes runnable, which is three times in a publish. Side by
side at 238baae, two processors cost 1,604, 1,940 and 1,890 µs against 1,480, 1,670 and 1,638 for one. So a node runs on one, and widens to all for a second at a time:
before a checkpoint, a large batch, an export or a dear read, and while it uses over a quarter of a core.

A flush keeps that one processor, so we expected a slow disk to hurt, and built two remedies. Quiet, as trials just after 1a094d1:

| | µs a claim a node | p99 to a 201, ms | Worst p99 of a kind of read, ms |
| --- | --- | --- | --- |
| **One processor** | 33.9, 31.8, 32.7 | 47, 47, 42 | 22, 39, 9 |
| Widen after a flush of over 3 ms (1a094d1, undone in 4371be7) | 35.8, 32.7, 34.9 | 74, 34, 48 | 36, 21, 7 |
| Give the processor up before a slow flush, through the runtime's private call | 34.1, 33.3, 32.8 | 51, 47, 45 | 17, 13, 10 |
| Always two | 36.6, 34.8, 34.8 | 65, 54, 36 | 14, 13, 14 |
| The second row, on tmpfs | 28.7, 30.4, 28.7 | 33, 29, 32 | 18, 7, 15 |

Neither helped. An earlier round, on cc9f007, had looked very different: a p99 of 148 to 315 ms for one processor against 73 to 106 for two. In between, a flush had learnt
to yield first, so that those about to append share it, and checkpoints had been staggered and made to widen. We did not measure those apart. The last row shows that
the disk was not the main cause of what was left. We put that down to waiting behind a burst's wave of 800 claims, and waves are now cut short in a burst.

With those shorter waves, and for 20 s, as trials on a later main:

| | µs a claim a node | p99 to a 201, ms |
| --- | --- | --- |
| **As it is** | 33.7 (a new machine), 29.4, 29.3 | 38, 32, 23 |
| Two groups of publishes under way at once, and not one | 30.5, 29.4, 30.0 | 40, 67, 73 |
| Widen from 0.06 of a core | 31.6, 30.0, 31.3 | 33, 27, 24 |
| As it is, on tmpfs | 26.1, 26.2, 26.2 | 20, 22, 16 |

We had guessed that waiting for the group before made the tail. It shortens it: fewer flushes reach the one disk.

## Shortcuts through HTTP

238baae has a switch for each. Side by side, 20 nodes on tmpfs, seeds 1 to 3:

| | µs a claim | Verdict |
| --- | --- | --- |
| As it was, the mean of two labs | 1,480, 1,670, 1,638 | |
| Through huma's router, like other calls | 1,478, 1,684, 1,640 | The way round it is deleted (dab06a0). |
| The reply spelt by reflection | 1,494, 1,692, 1,676 | Our own encoder stays, held to the library's by a test. |
| A stream that sends every change at once | 1,462, 1,708, 1,692 | Holding a few events for the next wave stays. |
| A bare loop in place of net/http, with no checks or deadlines | 1,376, 1,584, 1,544 | Dropped (0ed0b17). |

The bare loop is an upper bound on any faster HTTP library: 95 µs, or a twentieth of a node in a lab of 100, and next to nothing in one of 1,000. An agent also
reads on the connection on which it publishes. So we would have to keep a whole HTTP server of our own, or pass connections between two.

A stream's reply is no longer chunked. net/http sent each chunk in up to three writes, and a blank line already shows that an event is whole.

## What did not help

| Tried, side by side | Against its control |
| --- | --- |
| Huge pages for the heap | 1.01, 1.05, 1.05, and 3 MiB more |
| Huge pages for the program's code | 1.00, 1.01 |
| `GOGC=200` | 1.01, 0.97, 0.98, for 2 MiB more. A small heap now gets that. |
| `GOGC=50` | 1.08, 1.03, 1.04, for 5 MiB less |

We had expected much of huge pages for the code, since a publish runs through hundreds of pages of it once each.

## Memory

With 5,040 agents on 12 nodes, a minute at 1,333 claims a second left 63 MiB on the mean node and 71 on the worst, against a budget of 64. The live heap was 37 MB, of which the verifier's
tables were 9 and the index's recent writes 13, and the collector let it nearly double. Keeping one commit of the index in memory and not two, and allowing 10 MiB of garbage and not 16 beside a quarter of
what is live, gave 52 and 58 (dab06a0). Each is one run.

## Where it stood at 563e8f5

One quiet run of 60 s gave 30.3 µs a claim a node: 0.59 of 9f18561 and 0.71 of JetStream fetching every 150 ms, against targets of 0.45 and 0.5. That processor has no IFMA, and verifying was 35% of
a node. Serving HTTP, with all that a publish and a feed call, was 17%, and confirming 10%. So we cannot show that a publish fits in 600 µs: on that machine it is about 750 before the runtime's share.
The two gains that we know of and left are the bare loop and more slack, about 5% and 3%.

Topic: Publishing and load
