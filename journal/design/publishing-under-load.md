# Publishing under load, and when to refuse

> Superseded in part by [Refusing on the lab's lag](overload.md).

Unless said otherwise, figures are from a machine with 32 vCPUs that ran nothing else, though its host did. Several
numbers in a cell are separate runs, alternated with the other rows.

## One bug behind two misses (88987a0)

While a node refilled, its peers' p99 to a 201 rose from 5 ms to as much as 280. And 16 nodes collapsed at 13,333
single claims a second. We blamed the refilling node's fsyncs for the first, and a lack of cores for the second.

The first was as bad on tmpfs. So we logged every slow or refused Confirm, and found refusals in a calm lab, from peers
that had no reason to refuse. While a link was still writing its last frame, the next claim stayed in the ring, but
its Confirm went. The refusal had the claim read back from the store and sent again, and made the next peer the better
choice, even one that was catching up. The busier a link, the more often this happened. No test saw it, because the
retry gave the right answer, and the simulator's links were hardly ever full.

Now a Confirm waits for the ring's position, and claims wait while the link has no room for a Confirm, so they go as one
frame and are verified as one batch.

## Sharing work among requests (2b67cf0)

16 nodes at 13,333 a second, singly, for 8 s. The last three rows were trials beside main.

| | CPU a claim, µs | To a 201, p50, ms | Worst node's p99 to counted, ms | `pending` |
| --- | --- | --- | --- | --- |
| Before (fffca9b) | 124, 126, 121 | 180, 90, 80 | 16,777, 16,122, 13,631 | A quarter |
| The Confirm fixed | 69, 63, 69 | 42, 49, 64 | 827, 786, 967 | 13-22 |
| **And requests gathered, and waves merged** | 65, 61, 65 | 28, 22, 22 | 844, 836, 623 | 0-26 |
| And at least 4 ms between groups | 65, 59, 62 | 22, 19, 20 | 1,016, 631, 647 | 0-97 |
| The same with `GOMAXPROCS=4` | 69, 68, 71 | 50, 901, 926 | 1,081, 2,261, 2,261 | 0-14 |
| `GOMAXPROCS=4`, no gap, one Confirm at a time | 71, 68, 72 | 45, 770, 496 | 1,180, 1,589, 1,524 | 13-32 |

Single claims that come while a group is under way form the next, which shares a write, a flush and a Confirm. A least gap
between groups saved 3% more, but would slow every caller that waits for one answer before it sends the next, so it went.

## What 429 should follow

**Problem.** The budget of bytes in flight bounds memory, but admitted enough to put the tree tens of seconds behind. And
a node that is late because it is cut off, catching up or healing must go on taking claims.

| Signal | Verdict |
| --- | --- |
| Claims that wait for a second copy | On paper: a node that is cut off has the most. |
| The age of claims as they arrive | On paper: clocks are skewed, and claims backdated. |
| `Lag` in a wave | On paper: it leaves out the time in sockets' buffers, which is where the queue is. |
| **How long a neighbour takes over a Confirm** | It goes through the queue up and its answer through the queue down, timed on one clock. |

The wait alone is also a slow disk or a long way, so thousands of claims must have gone by meanwhile, and the neighbour
must still be sending. What we got wrong:

- **Taking claims again as soon as the answer came.** More had queued behind it. On four nodes and six busy cores, offered
  60,000 a second in batches, one run each: the worst p99 was 6.6 s with no such refusals, 8.3 s with them, and 1.9 s once a
  node kept refusing for as long as it had waited (a3f4306).
- **Excusing only a node's own heal.** In a long heal, the children of a top that was still pulling refused for 10 s.
  Waves and Reports now say `healing` (87eab3a). Only old claims count for it, or overload's own pulls would switch refusals off.
- **Counting claims, and not their rate.** An uplink that sends waves but never confirms would have had its children refuse
  for good, at the lab's usual rate (34e66c3).

**What it does not see.** `echomem load` keeps at most 512 requests open to a node. With single claims past the machine's
limit, a node answered within about 100 ms of reading a request, and the seconds of delay were spent in the generator's own
queue. And a host so crowded that it carries under 2,500 claims a second falls behind without refusing.

## The CPU of serving

On 45 nodes, HTTP was 21% of a node (the feed 4%), fsync 8%, Go's scheduler 7%, its monitor 5% and the collector 3%, with
nothing large inside any. Runs on a shared machine differ by a tenth, which hides such gains. So each trial was switched on in
every other node of one lab, then in the others with the same seed, and the leaves were compared in pairs. With nothing
switched on, that gave a ratio of 1.002. One pair of runs each, at 700 claims a second:

| Tried | CPU | Memory | Why it went |
| --- | --- | --- | --- |
| `GOMAXPROCS=1` | 0.91 | 0.97 | Reads wait behind a wave; see [crowded-machine.md](../measurements/crowded-machine.md). |
| `GOMAXPROCS=4` | 1.04 | 1.04 | |
| `GOGC=200` | 0.97 | 1.20 | 1,000 nodes have no such room. |
| No collection below 28 MiB | 0.98 | 1.48 | |
| Huge pages for the heap | 1.05 | 1.05 | |
| Flushing on the request's goroutine | 0.99 | 1.01 | Too little for a second way to call `Confirm`. |
| 5 ms between a busy feed's writes (10 nodes, 3,000 a second) | 0.99 | 0.99 | |
| Reno for BBR on loopback | 1.00 | 1.01 | |

## Reads

On 100 nodes a read's p99 is 5 to 7 ms, against a median of 1. We suspected the store's lock, which is held for up to 512
claims. Holding it for 64 changed nothing that we could measure, nor did four processors, nor committing each node's index
at a different moment; those runs were noisy. In the same runs the generator's own p99 for sending a request on time is 3 ms,
and the two rise and fall together. So about half of the tail seems to be the machine's or the generator's, and is not the node's.

Topic: Publishing and load
