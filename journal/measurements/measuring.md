# How speed is measured

## The problem

The figure that matters is CPU for each claim on each node, at a latency, with every count right. Each
of the three is easy to flatter: by a load that slows down when the lab does, by traffic that suits
the design, and by not looking at the answers.

## What `echomem load` does, and why

| Choice | Instead of | Why |
| --- | --- | --- |
| Open loop; latency counts from the scheduled time | Waiting for each reply | A stalled lab would get less load, and its stall would be timed once. The generator's own lateness is printed as `sent`, and is part of every latency. |
| Its own origin sets, as bitmaps, held against an ancestor walk in its tests | Comparing nodes with one another | Nodes run the same code and would agree on a wrong count. A test puts a lying proxy before one node, and the checks must catch five kinds of lie. |
| Delivery read from `/v1/feed` on every node | Timestamps inside the node | It is what a user sees, and it works across machines with one clock. The open feed costs the node about 3% of its CPU, which stays in our figure. |
| CPU from each node's `/metrics`, over the claims that it accepted between two scrapes | The machine's CPU | The generator shares the machine. |
| Agents cite claims a second old, or 25 ms old on their own node | Any earlier claim | Citing what cannot have arrived would measure the pending pool. |
| Bursts: three times the rate for 200 ms in every 4 s | A steady rate | They are 14% of the claims, so they decide every p99. |

## The other systems

`bench/peers` gives them the same payloads at the same times, and every advantage that we could find:
records arrive by a pipe and not by HTTP; nothing is fsynced, indexed or counted; Pebble's keys start
with the time; they use our signature library with expanded keys, JetStream in batches; `GOGC` is 400.

`GOMAXPROCS=1` was cheapest for them. On 100 nodes at 1,333 a second, three runs of 8 s at 0e70b45, in µs:

| | `GOMAXPROCS=1` | `GOMAXPROCS=2` |
| --- | --- | --- |
| Lean gossipsub | 201, 207, 216 | 230, 231, 224 |
| JetStream | 135, 146, 153 | 137, 170, 153 |
| JetStream, fetched every 150 ms | 64, 64, 65 | 85, 89, 84 |

When timer slack saved us a fifth (cpu-per-claim.md), they got it too (0a11ee6), which raised our bar.
The last row is not among the targets. It is there because it is the honest answer to "is the gain
just batching?": it is. With slack that row costs 48 µs, a little under ours.

## What went wrong

- **The load was not open-loop under overload.** A claim waited for its parent's id. At 150,000 a
  second nearly every batch waited for another, no node ever saw enough at once to answer 429, and
  the report said "stored 148,919 a second" of a run that took 58 s instead of 8. Claims that are
  overdue are no longer cited, and the rate runs to the last answer (f975886).
- **A false alarm.** A feed can show a claim before its publish is answered. Such events were kept in
  a list, rescanned at every read and forgotten after 10 s. Overloaded, the rescans starved the
  generator for 25 s, and it reported claims as never shown. They are now kept by id (f975886).
- **A busy machine says little about CPU.** One batch of 200 signatures took from 11 to 28 µs a
  signature within one second of one process, which we put down to the other half of the core. Figures
  come from a machine that runs nothing else, and only figures from the same run are compared.
- **Go's profiler missed the largest single saving**, because the runtime's monitor thread hardly
  shows in it. `/proc/PID/task/*/schedstat` did show it.

## The host is half of the figure

We had taken a fresh machine that runs nothing else for a fair one, and believed that only its processors' waiting time could
spoil a run. Then the same build (a4fda62) took 37 µs a claim on one host and 52 to 56 on others, even in rounds where they hardly
waited. `baseline` moved alike, from 62-67 to 95-96. We infer that other tenants share the cores' caches and second threads, which
no counter in the guest shows.

| Code | Host | Of lean gossipsub's CPU | Of JetStream's | p99 to a 201, ms |
| --- | --- | --- | --- | --- |
| eff02a8 | Shared | 0.23-0.26 | 0.40-0.45 | 11-29 |
| 7ddb540 | Shared, waiting 22 to 82 s a round | 0.30-0.33 | 0.50-0.54 | 27-108 |
| 9ba244b | Shared, waiting 4 to 17 s | 0.27, 0.25, 0.24 | 0.45, 0.43, 0.42 | 18-47 |
| a4fda62 | Shared, waiting 18 to 169 s | 0.29, 0.28, 0.25 | 0.44, 0.49, 0.41 | 17-33 |
| a4fda62 | Quiet, waiting 0.3 s | 0.22, 0.22, 0.22 | 0.40, 0.40, 0.40 | 5-12 |

The ratio moves too, because gossipsub is slowed less: it nearly fills the machine, so we infer that it already shares every core
with itself. No single figure is true, and the manual gives both. A change is judged only against runs alternated on one host.

## Harder traffic

Bursts of 200 ms at three times the rate were over before a queue could build, and so flattered every p99: on other traffic, whose
bursts lasted seconds, the same build showed 257 to 703 ms where `load` showed about 200. Bodies never neared their limit either.

| Choice | Instead of | Why |
| --- | --- | --- |
| A burst is four times the *mean* rate, for 1 to 3 s in every 20 | Four times the calm rate | It is the harder reading: 5,332 a second at the lab's peak, against 4,100. Bursts carry 20 to 60% of the claims. |
| A run is cut into whole periods, and the calm rate makes up each one's mean | A fixed period | Any length of run then offers exactly the rate that it names, so short tests and long benchmarks are one generator. |
| Bursts have their own random numbers | The generator's | A refusal changes what later claims cite. It must not move a burst, or two builds would get different traffic. |
| Log-normal bodies with σ = 1.3, cut at 32 KiB | σ = 0.7 | The mean block stays at about 700 bytes, so figures compare; one body in 150 is over 8 KiB. |
| The nodes' own program founds the lab (`--echomem`) | Founding it in the load's process | An older build refuses settings and records that it does not know. |
| `--findings 0` for a build with older counting rules | Keeping both rules in the oracle | No code is kept for old programs. Each claim's count, whose rule is unchanged, is still checked. |

With retractions and runs a finding's count no longer grows with the claims held, so "stored claims give the least, and all claims the
most" became wrong. The bounds now ask of each claim whether it *surely* or *possibly* stands, and the two swap at each negation: a claim
surely stands if it is not possibly retracted. A test holds them against the definition, for random choices of which unanswered claims were kept.

The other systems verify with the library alone, which is what their users can get. `--lend-verifier` gives them ours.

Long bursts also broke our JetStream reader. Its library gives up on a fetch after a second, and with no acknowledgements the rest of that batch is gone: one run missed 150,180 deliveries. The reader now starts a new
consumer where it left off, and a run of 60 s missed none. One later run died at the broker's limit of 1,000 consumers, because the old ones stayed for a minute; the reader now deletes them. Made to replace its consumer at every fetch, it died that way before the change and missed nothing after. Both it and gossipsub fall 3 to 4 s behind in a burst on 32 vCPUs. Pebble reserved 70 MB for each of its logs, and so filled a disk with 22 GB in 20 s; it now reserves nothing.

`load` shares the nodes' cores, and in a burst reads 533,000 events a second. Picking out two fields takes 0.18 µs, and decoding the JSON and the id 2.3. For that it long had its own reader of
feeds. But the cost was only the decoding, so it now takes undecoded events from the client's reader (`NextJSON`).

Topic: Measuring speed
