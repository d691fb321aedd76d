# Watermarks under a slewed clock

## The problem

A heartbeat was dated by its sender's estimate of the receiver's monotonic clock: the best reading that it had ever had, carried forward at a rate that might be wrong by 500 parts in a million. chrony corrects a clock at 83,333,
and Linux slews the monotonic clock too. After one node of two was slewed back by 9 s, its peer's estimate was 9 s ahead for hours. With the link then delayed by 7.5 s, the node answered 404 at "2 of 2" for a claim
acknowledged 5.3 s before. The same estimate measured queueing, so a slew of 1 s made the lab refuse 97% of its publishes ([flow-control.md](flow-control.md)).

## The options

| Option | |
| --- | --- |
| Use `CLOCK_MONOTONIC_RAW` | Not built. It is not on every system, Go's timers do not use it, and the error would still add up over a link's life. |
| Echo the last reading, and date the heartbeat by that alone | Not built. It assumes nothing, but each hop then adds the whole gap between two heartbeats. We reckoned the oldest watermark in an idle lab of 1,000 at 3.8 s, too near its end. |
| **Echo the last reading, and take off 9/11 of the time that it was held** (a4c022b) | The round trip is timed on one clock. Each new reading starts afresh, so no error adds up. |

9/11 is what has passed for certain if one clock is a tenth fast and the other a tenth slow, which is the most that Linux allows. A pull's heartbeat is dated by the request that it answers, which is a plain round trip.

## What we had missed

The promise of 5 s needs a bound on the node's own clock too. A watermark lasted 4.75 s, which is 5.18 s on a clock that chrony is slowing. It now lasts 4.275 s, and `synced_at` is put a ninth further back than the clocks
say. The simulation checks every watermark against true time, and its random faults now slew clocks by up to a tenth either way.

The cost is 2/11 of the time held at each hop. In an idle lab of 300, simulated, the oldest watermark was then 1.82 s with 4/5 taken off, against a limit of 1.8 in its test; the exact fraction and a finer unit of age brought it back under.

Topic: Spreading claims
