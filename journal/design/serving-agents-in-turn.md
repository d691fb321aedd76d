# Serving agents in turn

This closes 549 and 551, and ends the refusals and the waits of seconds in 1014. Figures are from real processes on tmpfs, on six cores of a 2.1 GHz Xeon that other work kept busy. One program's runs
differed by up to twice, so each figure is one run unless it is a range, and only large differences mean anything. They come from an outside load generator, unless they name `echomem load`.

| Load | What it is |
| --- | --- |
| *Flood* | 4 or 5 nodes with a core each. Four agents on each offer 350,000 claims a second in all, in batches of 100. |
| *Signing* | 3 nodes with a core each. One is offered 100,000 a second, in batches of 1,000. |
| *Crowd* | 60 nodes on two cores, offered 20,000 a second in batches. They can store about 2,000. |

In each, a fifth agent on every node is quiet.

## The problem

At 1a5a7f9 a quiet agent got 12% of its publishes through in the flood, and 5% in the crowd. Beside the signing it waited 2.9 s. There were three causes.

- The gate had one queue, and knew no agents.
- A batch stopped counting after 400 ms, so dozens were signed side by side. A neighbour's publish waited for a time slice of each, at every step.
- A batch was stored whole, and whatever is stored is spread at once. Past 4 MiB a pacer took over, but gave up after 38 s.

The smaller window, with a reserve for quiet agents, ended most refusals but not the waits.

## What was built

| Part | Rule |
| --- | --- |
| `flow/lines.go` | Each agent has a line, and they are served by self-clocked fair queueing. The longest line is refused first. |
| `flow/light.go` | The reserve goes to those that have offered least in the last 2 s. The fuller it is, the lower that bar. |
| `api/signing.go` | A node signs one large batch fewer than it has cores, and at least one. A turn is 1 MiB, and is taken only once that has arrived. |
| `flow/batch.go`, `publish/pieces.go` | A batch is let in or refused whole. Its pieces then wait for room, and are never refused. Each asks for its second copy as it is stored, so no block is sent twice. |
| `flow/batch.go` | While the lab refuses, a batch that is larger than the window starts by a lot that goes by time. |
| `api/batch.go` | After 15 s the reply begins with spaces, so no client gives up, and the 38 s rule is gone. |

The window counts a claim once for each KiB. The API's own line of batches is gone.

## What each step gained

Stored a second, and a quiet agent's share and p99 to its 201:

| Step | Flood | Signing | Crowd, batches of 100 |
| --- | --- | --- | --- |
| 1a5a7f9 | 17,100; 12%, 2.6 s | 11,900; 100%, 2.9 s | 1,260; 5%. 10% of reads refused, delay 7.2 s |
| The smaller window | 21,400; 96%, 2.3 s | 9,200; 90%, 4.3 s | 930; 100%. 15% of reads refused, delay 7.2 s |
| Lines, turns and pieces | 25,500; 100%, 0.25 s | 15,800; 100%, 0.06 s | 1,550; 100%. No read refused, delay 4.5 s |
| The lot | Does not apply | Does not apply | Past the onset, delay 4.6 s without it, and 2.1 to 3.5 s with it |

Lines, turns and pieces were built together, and not timed apart on real processes. The signing load never fills the lab, so its gain is the turns'.

## What went wrong on the way

**The window counted the larger of two sums.** A publish held its place until its reply, by when most of its claims were counted as on their way too. So the gate took the larger of the two, and
let in a whole window whenever one claim came back. In a test of three floods, one agent got 74% and another 6%. A publish now leaves once its claims are in the log, and the two are added.

**Pieces hide an overload.** They wait for each other, so the lab looks well while every node promises a batch. In the crowd with batches of 1,000, all 60 nodes had one within 2.5 s.
Pieces then grew to 256 claims on each, and 11 to 26% of reads were refused. Now a piece shrinks if the last took over 400 ms, and must fit the narrowed window.
The same load then had no read refused and stored 1,590 a second, where 1a5a7f9 stored 600 and refused 68% of reads.

**The window opens too fast for batches.** It grows by e in 200 ms, and news takes over 500. In the crowd, admissions swung between 2 and 20 in each half second, with a period of 3 s.
The lot starts batches at the node's part of the lab's rate, whatever is offered.

| The lot's share of that rate | Capacity used in the simulation, at ten times | Delay in the crowd |
| --- | --- | --- |
| 0.5 to 0.6 | Under 80% on six seeds of eight | 2.1 to 3.1 s |
| 0.7 to 0.8 | 80 to 88% | 2.5 to 2.9 s |
| **1** | 83 to 91% | 3.2 s |

The rule changed a little between those runs. The lot must widen once the lab has long kept up, or a lab that had fallen idle would go on refusing.

**We guessed that the window could replace the pacer.** It cannot. With 11 nodes on lines of 300 Mbit/s, a batch of 123 MiB had its own node refuse reads in four runs of four. The second root names a claim as soon as it has it,
so the window grew to the sender's line rate, and 73 MB went in 2 s. The first root has ten times that to send. A batch of over 4 MiB therefore keeps a pace, now inside the gate, and two runs then had no refusal.
A retry must skip what is held ([556](../bugs/556-retry-of-a-paced-batch.md)). Many smaller batches on narrow lines have no pace, and were not tried.

**A piece that waited for its pace held the head of the gate,** and 79 of 80 publishes behind it were refused in a test. Others now pass it.

## What gained nothing

In the flood, a quiet agent's p99 stayed at 250 to 420 ms, against a target of 250. A trace put half of its time in the wait for a keeper, whose one core was full too.

| Try | p99, ms | Without it |
| --- | --- | --- |
| A window of 0.8 or 0.65 spans | 309 to 374 | 371 to 419 |
| Batches get only one span once trips grow | 344 to 416 | 334 to 360 |
| Keep one of a link's two Confirms for small requests | 301 to 335 | 316 to 399 |
| `GOMAXPROCS` of 2 or 4 on the one core | 770, 1,930 | 387 |

A plain read there takes 120 to 200 ms at p99. Go polls the network only every 10 ms on a full core, and has no priorities, so each of a publish's steps waits its turn. A keeper that stored small deposits first might help, but must answer each link in order.

Refusing a batch's remaining items was not built: a program that follows the released manual takes a refused item for a bad one.

## Costs

An import of 200,000 claims into three nodes took 9.1 and 9.2 s, against 10.1 and 11.3 s at 1a5a7f9. Restoring them took 3.0 and 4.0 s, against 3.1 and 3.6 s. Nothing was refused.
With all three nodes and the command on two cores, imports took 18 to 26 s against 14 to 34 s. Far sites were not timed.

A batch that is larger than the window takes up to three trips longer. With 60 nodes at 1,060 claims a second in batches of 100, the delay rose from 240 to 377 ms, and just past capacity from 1.3 to 3.3 s.
A first piece that grows with the lab's rate would win that back. It was not built, since whole batches are what had reads refused at the onset of an overload.
A batch whose caller leaves may be stored in part, as only those of over 4 MiB could be before.

Nothing warns a node that all others are starting batches too. So the first second of an overload commits the lab to ten seconds' work, or to one batch for each node if that is less. Those batches are slow, but reads and quiet agents are served.

## Where it ended

At c76af9b, in alternate runs with 1a5a7f9:

| Load | Stored a second | A quiet agent's share | Its p99, ms |
| --- | --- | --- | --- |
| Flood, 5 nodes | 35,500 and 34,100 (23,700 and 28,000) | 100% (17% and 13%) | 303 and 421 (2,391 and 1,818) |
| Signing | 15,300 twice (10,800 and 9,800) | 100% (100%) | 59 and 66 (3,111 and 3,887) |

[The performance page](../../docs/internals/performance.md#overload) has the curves. Two targets are missed: 250 ms where every core is full, and the crowd at ten times its capacity.
For five minutes that stored about 55% of its capacity, and refused 0.3 to 1.3% of reads. In a profile of single claims there, calls took a third of the processor, nearly all of them refused, and handshakes a ninth.
Short runs with single claims fall into two groups, near 200 a second and near 500. The smaller window alone, without these changes, gave both too.

## The load tool

`echomem load` spent its time on checks: it seals a copy of each claim, and decodes each reply. `--flood` writes requests by hand, and only counts the statuses. Its agents are its own, so the checked traffic beside it is the quiet agents'.
A feed gives only ids, so the flood dates its claims at whole milliseconds, and the reader skips those. Keeping every unknown id until it could be matched would have taken gigabytes.

Its first scrapes now end before the timing starts, and `--profile` takes a relative path. `bench/features` sent an empty filter, which the node refuses (1045).

Topic: Publishing and load
