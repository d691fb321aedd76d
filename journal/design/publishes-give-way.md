# Publishes give way before reads do

## The problem

With [the gate for bulk work](live-work-comes-first.md), a lab still collapsed once its cores were about three quarters busy before a fault.
We ran `bench/yardstick forty` alone, with each node logging its window and its watermarks every second. At 1,500 claims a second, 180 nodes on nine cores, two things showed:

1. **The window stayed wide open while no node answered.** From 24 s to 36 s no node was ready, and the median share was 1.0. The return of 40% looked like the heal of a split, and a heal was excused from every sign of overload.
2. **Sound nodes took late claims for a backlog.** At 1,000 claims a second any peer is some hundreds ahead, and the limit in a heal was 64. Such a pull leaves a gap on each of the node's links, which stops the watermarks beneath it, and it announced a heal to the whole lab.
   The nodes pulled 10,195 claims each, and agreed 20 s after the load had stopped.

The roots get about 6% of a core while the cores are full, and need 20% at that rate. No priority can be given to them without privileges, so only less work helps.

## What changed, one step at a time

`forty` with 180 nodes on nine cores, beside other work on the machine. **Each figure is one run**, and which nodes die matters much: a new root had from 12 to 30 children.

| Step | Claims a second; busy before, % | Reads refused, of 5,000 to 6,600 | Pulled by each sound node |
| --- | --- | --- | --- |
| Before | 1,500; 90 | 1,722 | 10,195 |
| The age of the watermarks closes the window in a heal too, and stops single claims | 1,300; 62 | 628 | 1,157 |
| And a peer that is catching up shows no backlog | 1,300; 74, 63 | 277, 43 | 1,541, 1,617 |
| And such a node gives way with its uplinks, in publishes and in its backlog | 1,300; 71 | 11 | 735 |
| And two seconds' worth of claims announce no heal | 1,300; 71 | 2 | 122 |
| The second and fourth steps as one rule | 1,500; 72 | 6 | 189 |
| That, with a backlog that does not give way | 1,500; 77 | 31 | 153 |
| That, with one that gives way only once nearly all publishes are refused (kept) | 1,500; 81 | 496 | 914 |

So the last two rows do not show that holding a backlog back helps. In the worst run both new roots had about 30 children, and the lab recovered under load after 7 s of refusals.
We did not keep the first form, which began the backlog's rise afresh each time: under a lasting overload it would never have ended.

- **The age that counts is the one that decides a read:** that of the 45th youngest watermark in a hundred, with receipts. It replaces the median over the trees, which in a heal says nothing, and the exception for splits that this needed.
- **Age alone closes nothing,** since a split or a pause looks the same. One tree must have reported a queue of 150 ms.
- **The old rule could not stop single claims.** A node with nothing on its way always took one more, which in a large lab is most of the load.
- **Nodes that are catching up took all that they were offered,** 40% of the load, since they have no watermarks to go by. A heartbeat now says how late its sender is. 0.5.0 skips that field.

## Against the build before

`forty 200 --rate 1500` on ten cores of a machine that ran nothing else, alternately.

| | Busy before, % | Reads refused, of about 5,000 | 429s | Worst p99, s | Agreed after the load, s | Pulled by each sound node |
| --- | --- | --- | --- | --- | --- | --- |
| c19e5e64 | 95, 83, 79 | 1,067, 1,546, 351 | 11,637, 4,416, 11,628 | 5.9, 24.8, 2.7 | 6.4, 22.4, 1.6 | 1,419, 9,385, 1,296 |
| 29c28fdd | 83, 88, 84 | 0, 0, 0 | 6,385, 5,349, 6,919 | 2.0, 1.9, 2.4 | 0.6, 0.6, 0.6 | 239, 83, 79 |

The last of the 80 nodes was back after 17 to 20 s, so no run settled within the 15 s that the yardstick wants.

Two more scenarios ran there, **once each**, on c19e5e64 and on 3f892582, which has other changes too. The host was noisier, and took up to 3% of the time.

| | Build | Busy before, % | Reads refused | 429s | Worst p99, s | Settled, s |
| --- | --- | --- | --- | --- | --- | --- |
| `forty`, 900 a second | Before | 63 | 1,902 of 5,452 | 5,525 | 9.1 | Not in 25 |
| | Now | 59 | 0 of 5,958 | 3,722 | 1.5 | 20 |
| `roll`, 1,700 a second | Before | 90 | 1,116 of 3,355 | 5,510 | 26 | Not in 20 |
| | Now | 97 | 66 of 5,921 | 2,801 | 2.4 | 7.8 |

So `forty` still misses its limits at 59% busy, where no publish should be refused, and `roll` at 97% misses that of 1% of reads.
We did not run `tenth`, `slow`, `cut` or `split`, nor 800 nodes. Nothing is known from real nodes of how many publishes a long heal on crowded cores now refuses.

## What the simulation found

- With links of 250 ms, a heal's watermarks are over 1.5 s old however few claims are published, and seeds 2 and 4 of `TestTheQueuesOfAHealRefuseNothing` refused 53 and 12 publishes. In a heal the limit is now 2.5 s.
- Seed 2 of `TestSplitsHeal/lopsided` received 1.86 blocks for each that it gained. We blamed the new rule for claims on their way, and cut it from two seconds' worth to one. The figure did not move, and returning nodes left gaps again, so it is two.
  A leaf asked its uplink for 150 named claims in the same millisecond as it pulled them. With the new rules that happened on 1 of 18 other seeds, and without [the gathering of chains](../bugs/7001-a-waiting-chain-that-crosses-nodes-outlasts-the-heal.md) on 3.
  A long Want now waits 50 ms for a pull that has just begun. That mends seed 2, and not seed 10.

## Wrong guesses

- That a late root packs each claim many times. It packed 7% more than it stored. Packing is a quarter to a half of its CPU all the same.

## What is left

The window closes about 2 s after the cores fill, and the claims of that time take 3 to 4 s to arrive. That is close to the 4.3 s that a watermark lasts.

Topic: Publishing and load
