# 1013: watches share their work, and readers give way

## The problem

500 watchers on each node cut a lab from 1,333 claims a second to under 100, though each agent is allowed 1,024. A model found it with a stress tool, whose profile
showed each watch loading, hashing and decoding every claim before it tested its prefix. Two more causes lay behind that one: each watch woke at each change of the store, and
Go's scheduler put a publish behind all of them at each of its stages.

All figures are from two real nodes on tmpfs, each on one core of a Xeon that was running much else (load average 40 to 180). The watchers are on one node, and 1,333 claims a second come to both in
batches of 20. *Few* is 1,000 watchers whose prefix matches 3 claims a second. *All* is 1,000 that are each told of every claim: 1.3 million events a second.
*Mixed* is 1,000 with five thresholds, with and without `changes`, `open` and a verdict, under `load`'s traffic with 2% retractions and runs. A figure is one run unless it is a list.

The floor: a step's write and wake-up cost about 27 µs, so 1,000 watchers can have a dozen steps a second for a third of a core. Only copying is left for each event of each watcher.

## Each step

| Change | Few: stored a second; watchers' p99; core | All: the same |
| --- | --- | --- |
| 1a5a7f9 | 2, 2, 138, 20; 3.5 to 19 s; 100% | 146; 36 s; 100% |
| Effects and encoded events are shared | 1,336; 86 ms; 72% | 1,103; 2.1 s; 100% |
| And a crowd steps every 80 µs times its size, and sleeps 1 ms after each 4 (dropped) | 1,336; 154 ms; 45% | 1,336; 4.7 s; 58% |
| That gap with no rest, and pooled chunks | | 1,310; 288 ms; 98% |
| And readers rest until the process is idle | 1,336; 98, 89, 114 ms; 32 to 43% | 1,336; 519, 134, 170, 619, 159 ms; 82 to 99% |
| And watches that are behind share too (final) | 1,338; 129, 263, 131 ms; 45 to 51% | 1,335; 1,211, 1,015, 143, 188, 173 ms; 91 to 97% |

*All* takes the whole core, so it has no slack. Its runs over 250 ms were all made beside builds or tests of this project. Ingest was whole in every one.
The check of 500 watchers on each of three nodes went from 45 claims a second to 1,333, with a p99 of 85 ms for watchers. Memory was 73 to 84 MiB, against 157 to 173.

## What is shared

An *effect* is what one claim, or one step of a scan, does to one finding: its stage, its numbers before and after, its subject and verdict, and its event. The first watch that needs a part
works it out. Later ones test their threshold and wording on it and read nothing. A watch that is alone shares nothing.

- One pinned moment for each round of all watches was considered, and not built. It needs a timer to unpin, and holds up drops. Effects instead last across moments, and only the event is checked
  against the finding's head. A finding with conclusions can change through a retraction elsewhere, so its current event is good for one moment.
- Events were first kept for each threshold, up to eight. *Mixed* has 20, and spent a sixth of the core remaking them. Only whether an event is outdated depends on the query, so now there are four at most:
  544 µs of CPU a claim became 449 and 490, and a p99 of 177 and 406 ms became 122 and 123. The final code gave 153.
- The encoded event stops before its `connected`, `roster` and `synced_at`, which each step adds.

**A wrong guess: that only watches near the head need share.** Those over 8,192 claims behind worked alone, so as not to displace the others' effects. But alone, 1,000 watches are slower than
the lab. After an import of 12,000 claims, *mixed* never came back: 29 s late after 30 s, with 461 of 60,000 probes seen. Now effects are kept by use, in two generations of 8 MiB, and all 60,000 were seen, with a p99 of 4.4 s, and 160 ms at the end.
That took three more things. Rows are shared, since unpacking them was 16% of the core. An outdated event is kept across moments. And in a crowd a step follows 192 claims, so that watches with few events
do not run ahead of the cache. Steps of 512 with 16 MiB gained nothing. After 40,000 claims the crowd was still 26 s late 30 s on: it is not much faster than the lab.

**Not shared:** each watch still goes through a drop's findings by itself. That was not measured with a crowd.

## Giving way

A sleep is the wrong rest: one of 1 ms left the core 42% idle while watchers were 4.7 s behind. What is wanted is to wait until nothing else can run. Go looks at the network only then, or every 10 ms,
so a reader writes to a pipe of its own and waits for the poller to report it. It repeats that until it is quick, for 10 ms at most, after each 2 ms of work for each core. A node with little to read never rests.

| Load | Without | With |
| --- | --- | --- |
| *All* with 1,240 watchers, at 2,700 claims a second | 53 stored a second; 17% of a quiet agent's publishes | 2,706; 100%, p99 24 ms. Watchers were 8 s late. |
| A flood of reads of 500 witnesses | A quiet publish's p99 was 301 to 343 ms | 10 to 20 ms |
| A flood of reads of 5 witnesses | 12,302, 15,518 and 11,660 a second at 1a5a7f9 | 10,296, 11,142 and 11,552 |

So cheap reads may have lost a tenth or more, though the runs differ as much among themselves.

## Reading a finding

| 500 witnesses, beside the same publishes | Reads a second |
| --- | --- |
| 1a5a7f9 | 1,152, 1,404, 1,088 |
| The list is kept with the finding's reckoning; sorting and looking it up had been 40% | 2,611, 1,937, 1,900 |
| `witnesses=false` | 16,390, 11,666, 12,730 |

What is left of the ordinary read is spelling 500 ids as JSON. `witnesses=false` leaves out the version's `by_node` too, which has an entry for each witness's node.

## How it is checked

`TestAWatchInACrowdIsToldExactlyWhatItWouldBeAlone` runs a seeded history with retractions, conclusions, voids, revocations, withholding and drops, with eight watches that read at different times, and again with one.
It passed on 200 seeds. Five faults were planted in the sharing. The tests caught three, a fourth got a test of its own, and the fifth, leaving drops out of the epoch, changes nothing while a position names its drop.
Once, the same histories were also run on the code from before the change: all 63,936 events of 150 seeds were the same.

A lone watch pays a little: replaying 200,000 claims took 0.78 s against 0.60, and 1.10 against 1.03 with retractions.

## Still open: a crowd stays behind after a burst

The case is `test/open/long/1013-a-crowd-of-watches-stays-behind.py`. At cd7f4c3e, on a core that other work shared, the last of 1,000 watches named a new bug 103 s late after 40,000 claims, and the node worked for 87 s of those.
With ten watches it was 0.4 s late. No fix has been tried.

A first draft of the case opened all the watches as one agent, and never saw them all begin. It now spreads them over 20 agents, and checks each reply.

Topic: Watches and the pager
