# Refusing on the lab's lag

> Superseded by [A window in place of the lab's lag](flow-control.md).

## The problem

At 9f18561 an overloaded lab refused nothing and fell 40 s behind. Offered twice what it can take, it should store 80% of its best rate and
spread that with a p99 of 2 s. The rebuilt mesh measured how long marks queue, and cut the share of publishes in proportion above 500 ms
(e5b71cc). Its simulation passed, but skipped the first 15 s of an overload. Sixty real nodes on two cores, offered about three times
their capacity, had a worst p99 of 8.3 s, and still 3.8 to 4.6 s in later windows.

## The onset

At twice the capacity a queue grows by a second each second, and a mark that leaves it has waited only half of its present length. The news
then goes up and down through the same queues. Simulated p99 in ms over 30 s, onset included, two seeds:

| | 30 nodes | 150 nodes |
| --- | --- | --- |
| In proportion, from 500 ms | 2,090, 2,444 | 2,493, 2,801 |
| Each node adds the time that the news queued | 1,785, 1,906 | 1,668, 1,877 |
| That, squared | 1,400, 1,580 | 1,447, 1,663 |
| From 500 ms, held at 350, to the power 1.5 (26b76b0) | 1,254, 1,289 | 1,203, 1,399 |
| **That, with a node's own queueing kept out of the slow part**, held at 300 (f97edca) | 1,168, 1,283 | 1,076, 1,226 |

The last step mended a mistake. Each node integrates its own error, so nodes that see different lags drift apart, until the root takes
every publish and the leaves make up for it. We noticed because the root began to audit in mid-overload.

## The goal

On real processes the worst node's p99 is five to ten times the median's lag. We think that is because every process gets an equal share of
the processors, and inner nodes need more. 60 nodes on two Zen 3 cores, offered 1,500 a second for 30 s, variants side by side, two runs:

| Goal | Stored a second | Worst p99, ms |
| --- | --- | --- |
| 300 ms | 619, 844 | 2,621, 2,228 |
| 300 ms, and waves that stretch with the lag to 400 ms | 640, 887 | 2,687, 2,064 |
| 200 ms | 598, 783 | 1,622, 1,360 |
| 200 ms, and refusing from 300 | 589, 847 | 2,654, 1,409 |

Stretching gained 3 to 5% of the rate, and was dropped. Refusing sooner gained nothing, and would refuse on a hiccup. Then by
`bench/peers/overload.sh`, which offers twice the best rate for 40 s: a goal of 200 ms gave 98% at 2,130 ms and 96% at 2,589; 160 ms gave 102% at
1,622, and 90% at 1,884 with stretching. The goal is 150 ms (846a6cc).

The slow part has earned its place: without it the simulated lab at four times its capacity never catches up.

## Where it ended

Three runs of `bench/peers/overload.sh` at c18ec71, side by side on two Zen 3 cores each, stored 99%, 99% and 95% of best rates of about 1,100. Their worst p99 was
1,376, 1,704 and **8,913 ms**. So the rate holds, and one run in three missed the 2 s by far. We kept no logs of it. Two things are worth a look first: the lag is a median,
so one starved subtree does not move it; and a pull that is taken for a backlog switches refusals off.

A node that released 20,000 orphans at once made a lab of two refuse a publish. That is a backlog too, and now counts as a heal.

## The run that missed

The simulation showed a collapse like it, once it was run on more seeds: `TestALongOverloadIsHeldAtAShortLag` failed on 3 of 40. A node that fell 5 s behind pulled what it lacked as a backlog.
That counted as a heal, which switched refusals off in the whole tree. Its neighbours then had a gap to pull, with all the live claims behind it, and so the heal never ended. We infer that the real run went the same way.

| Option | Outcome |
| --- | --- |
| Heed the lag in a heal while the node is refusing | That test passed 60 seeds. But the share swings, and a node that was taking everything at that instant did so for good. |
| Count only a backlog of over 4,096 claims as a heal | It added nothing to the next. At the lab's real rate, 5 s is more than that anyway. |
| **Heed it if the node has refused in the last 8 s** (dd16df4) | Kept. A heal that begins in an overload is now slowed for, which is right if the load goes on. |

In a lab of two, one seed in 60 had a p99 of 3.4 s. The root saw no mark for 3.5 s, because it was queued behind single claims, and kept its last measure of 9 ms. A mark that is overdue behind small frames now counts
as that late. Behind large ones it does not, for it may be about to say that they are a backlog.

### On real processes it is not cured

Six labs of 60 nodes side by side, each on two Zen 3 cores and offered 2,200 a second for 40 s. The host was so disturbed that they could take only 350 to 690, so this is three to six times their
capacity, and not twice. The commits ran in turn. Each cell has the six labs' worst p99, in seconds.

| Round | Before (267364f) | After (d2fa858) |
| --- | --- | --- |
| 1 | 3.1 to 63; five labs failed the final checks | 13 to 34; all passed them |
| 2 | 1.7 to 2.2 | 1.5 to 2.6 |
| 3 | 1.6 to 7.3; one failed them | 1.2 to 1.5 |

We kept only the number of failed checks, which was that of a lab that has not agreed in its 40 s. So 6 of 18 labs collapsed before, and none after. But 6 were within 2 s before and only 10 after, and we do not know what slowed all six of one round.

One more lab, offered about ten times what it could take on a machine at a load of over 100, did collapse on d2fa858. It took 27,000 claims, and spread some after 75 s. By our reading, frames then come
over a second apart, which counts as a stall and not as lag, so the share creeps back up. The next thing to try is to hold the share down while a node that has been refusing is itself late.

The lag is also still a median. A lab that is held at its capacity leaves a node that has fallen behind no time to catch up, and in the simulation some stayed behind for as long as the overload lasted.

Topic: Publishing and load
