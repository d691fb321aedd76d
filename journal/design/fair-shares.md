# Keeping one agent from stopping the rest

Figures are from `test/fairness_test.go` on a shared machine with 32 vCPUs, with each node at `GOMAXPROCS=2`.

## The problem

At 9f18561 every bound was the node's, so whoever came first took all of it. Two uploads that declared 128 MiB and sent
nothing, or 1,024 watches, gave every other agent 429. Dear reads had no bound but their number: 200 readers of `/roots`
were 200 runnable goroutines, and a publish waited behind them at each of its hand-offs.

## Sharing what is in flight

| Option | Verdict |
| --- | --- |
| Divide each budget by the node's agents | On paper: with five agents, none could send the largest batch. |
| An agent may hold no more than is still free, as switches share buffers | On paper: streams are held for good, so the shares halve with each greedy agent, and the eleventh gets none. |
| Pay for a body as it arrives | On paper: it stops only the upload that sends nothing, and two honest batches can both be refused halfway. |
| **Something assured, a most, and a total of twice the most** | One greedy agent costs no other anything, and any number of them cannot touch what is assured. |

What is assured is outside the total, so memory is bounded by the total plus 16 MiB for each of the node's agents.

## Sharing the cores

Bounding the number of calls does nothing for latency; bounding how many *run* does. Dear reads and the steps of streams wait
in two queues: the agent's own, with places for half of the cores, and a common one of twice that. An agent therefore never
has more than its few places in the common queue, and first come, first served is fair without a scheduler of ours.

| Beside another agent's | Publish at 9f18561, p50 / p99 | Now |
| --- | --- | --- |
| 200 readers of `/roots` over 1,000 merges of 1,000 | 560 ms / 1.6 s | 3.3 ms / 6.4 ms, at f0b389b, still on the old store |
| 500 new watches on 100,000 findings | 202, not 201 | 4.3 ms / 20 ms in 249 MiB, at 2460965 |

We had expected to need the lock-free store for the first row. Taking turns was enough.

The price is the greedy agent's: on two cores it got 159 answers in about 4 s against 741 in about 12, and reads that wait 5 s get 503.

## A field name of 120 MiB

A streaming JSON decoder still holds each token whole, and an error then copies the name into a pointer, a message and a
field: 1,465 MiB. Ending the request once any item passed 4 MiB would have been three lines, but would fail a whole batch for
one bad item. So a batch is cut into items by a scanner that knows only strings and brackets, and keeps 4 MiB of each. A fuzz
test holds it to the library's decoder. Elsewhere a name over 128 bytes is refused before decoding.

## The byte rate

A bucket that must hold a request's whole size never passes a batch larger than the burst. Refusing item by item would, but
clients retry whole calls. So a request is taken while the bucket is not empty, and may overdraw it.

## Root's files

`serve` and `verify`, run as root, become the user who owns the store. Refusing to run would have made the operator find that
user in an outage, and a `chown` on exit does not survive a crash. The owner is that of `data/`, not of the folder, because a
node that root has always run may sit in a folder that someone else copied there.

Topic: Publishing and load
