# The length of a wave

## The problem

A longer wave makes larger batches and fewer wake-ups, and every claim waits for it. The first mesh (a110edc) had a fixed
150 ms, from an early prototype. That is right at the lab's peak. But three nodes with an agent or two waited as long, to
batch claims that never came.

## The options

1. **Fixed** (a110edc, and the baseline). A claim after a quiet spell leaves at once; any other waits out the 150 ms.
2. **In proportion to the rate.** Not built. At 100 claims a second it gives 11 ms, so nearly a wave for each claim, which
   1,000 processes on one machine could not afford.
3. **In proportion to rate times nodes** (449ee52, kept), up to 150 ms from 20,000. In a small lab publishing is most of a
   node's cost, so batching saves little. The rate is the length of the ring, so it needs no state of its own.

## Measured

`echomem load`, three runs each, alternately, on 32 vCPUs of an AMD EPYC. Variants are the same code with one constant
changed: `fullWaveLoad = 1` is the fixed wave. CPU is from an otherwise idle machine at 8bdf9d5. Those runs did not keep
their latencies, so p99 is from a shared machine at eff02a8, and is worse than an idle one gives.

| Nodes, claims a second | Wave | p99 to counted, ms | CPU a claim a node, µs |
| --- | --- | --- | --- |
| 3, 20 | fixed | 124, 148, 152 | 1,294, 1,088, 1,232 |
| 3, 20 | following | 7, 7, 4 | 1,263, 1,298, 1,053 |
| 16, 200 | fixed | 170, 176, 174 | 176, 166, 158 |
| 16, 200 | following | 35, 33, 33 | 215, 255, 235 |
| 100, 1,333 | at most 75 ms | 156, 118, 114 | 69, 57, 58 |
| 100, 1,333 | at most 150 ms | 262, 219, 238 | 52, 50, 52 |
| 100, 1,333 | at most 200 ms | 283, 256, 252 | 50, 48, 50 |

Following is free for three nodes. For 16 it costs 40% more CPU a claim, which is 1.4% of a core, for a fifth of the wait.
At the peak the two are the same. The cap stays at 150 ms: 200 saves 4% and misses the 250 ms, and 75 costs 15% more.

## The way up

Sending every claim up at once made the top the dearest node, at 340 µs a claim, for it checked each signature alone. Only
the first hop has a publisher waiting. Later hops now go five times a wave (f1bea79, 4f1d5a0), and the top spends about 205.
cpu-per-claim.md has the turns that the top's children take.

## A wrong guess

When each child got a timer of its own, it seemed enough to wake a child that had claims to receive. But a child's own
claims wait for the next wave to reach its other children. With one subtree publishing they waited 400 ms, for a heartbeat.
The simulation showed it only through a test of something else; `TestALoneClaimInAQuietLabDoesNotWait` now holds it.

## Again, with cheap signatures

The vector verifier is nearly as cheap in a batch of 20 as of 200, so we expected that a wave could be much shorter for nothing. It cannot quite: what is
left is a node's wake-up with cold caches, once a wave. `echomem load --nodes 100`, the same code with one constant changed:

| Longest wave | CPU, µs: steady, on a busy Zen 5, in turn | CPU, µs: with bursts, three labs side by side on a Zen 3 | Worst p99 in those, ms |
| --- | --- | --- | --- |
| 100 ms | 24.2, 22.5 | 43.2, 40.0 | 918, 664 |
| **150 ms** | 21.7, 22.5 | 42.5, 38.0 | 2,015, 1,245 |
| 190 ms; 200 on the Zen 3 | 21.1, 21.4 | 41.6, 37.6 | 1,704, 1,130 |

The three labs overloaded their machine in each burst, so that p99 only compares them. Alone on a quiet machine, a wave of 200 ms had a worst p99 of 242 ms
and one of 150 had 184. Steady and side by side on the Zen 3 (c18ec71), 100, 150 and 190 ms cost 43.2, 41.7 and 40.9 µs, and then 34.8, 33.5 and 33.4.
So 100 ms costs about 4%, and 190 saves up to 5% for nearly all of the margin under 250 ms. It stays at 150, with two changes:

- **A burst cuts a wave short** (6c4fe4b; its parent has the fixed length), at about 320 claims and no sooner than 60 ms. On 800 real nodes the worst p99 had been
  206 ms between bursts and 276 in them, on machines that were 17% busy: a wave of 800 claims takes four times as long at every hop. Simulated, a burst's p99 went
  from 177 to 114 ms. On the real nodes the median node then had 212 in bursts, less than between them, but those beneath two busy machines still had 270 to 288.
  On 100 nodes and a quiet Zen 3, in turn, it gave 31.1 and 31.0 µs at a worst p99 of 207 and 195 ms, against 31.3 and 31.8 at 231 and 225 without. We had expected it to cost 1%.
  One earlier pair, on an overloaded machine, went the other way (a p99 of 3.4 s with it, 467 ms without).
- **A third level takes 25 ms off.** Between bursts, every one of the 800 nodes had 218 to 231 ms in that second run. Simulated on 250 nodes, 125 ms gives a p99 of 154
  against 184. By the table it costs about 2%.

Waves that stretch with the lag were tried for [overload](overload.md), and dropped.

Topic: Spreading claims
