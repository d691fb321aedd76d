# The lab's time

## The problem

One node of three signed a claim with its clock a year ahead. A healthy agent derived from it and retracted that, and the retraction
inherited next year's clock. A retraction withdraws every claim with a lower id, so that agent's later observations in the finding either did not
count (with `at`) or were redated into next year, where `void --until now` did not look. Nothing mentioned a clock.

That is two faults: a node believes its own clock alone, and one wrong date spreads.

## Knowing the time

| Option | Outcome |
| --- | --- |
| The clocks of direct neighbours, as expiry had | Not built. A leaf has one or two, so it cannot outvote anything. |
| Take the uplink's idea of the time | Not built. It depends on the tree, and a root with a wrong clock would give it to all. |
| A reading for each node, sent when it changes | Not built. A slew moves the monotonic clock too, so the node that changes cannot know that it has. |
| Each node's reading, as an offset from the sender's *lab time* | Dropped on paper. Most offsets round to zero, so the median would be a copy of neighbours' medians, and would creep back by each hop's delay. |
| **Each node's reading, as an offset from the sender's own wall clock, with an age; the younger wins** (f070222) | A byte for each node, and a few more for each wrong clock. Nothing feeds back. The ages also say who is silent. |

Readings are kept against the monotonic clock, so a step of the node's own wall clock changes no date even for a moment. In the simulation, 150 nodes on
seven hosts date truly at every 100 ms after three hosts step. The protocol's clock leaps 10 s when the wall clock jumps ahead, since that may be a
suspend; readings leave the leap out, or a step would put the lab's time 10 s ahead.

A reading is out by as long as it waited. Those that took over 4 s are ignored, so a link that is delayed by up to 11 s gives no false warning.

With an even split the mean of the two middle hosts could be half a year out for everybody. So for dating each node keeps its own clock, and warns; and expiry gets the
earlier of the two, so that half of a lab cannot make a claim look old.

**Nearly missed:** the commands and MCP send `default_at` from their own clock, which on that machine is the same wrong one. Judged by the lab's time, every
publish there would have been a 422. The node now shifts a `default_at` that is nearer to its wrong clock than to the lab's, by whole seconds, so that a retry has the same id.

## When a wrong date gets in anyway

A lab of two hosts, a node that has only just started and an older release can all still sign one.

| Option | Outcome |
| --- | --- |
| Refuse to cite a claim from the future | One wrong clock would make its findings unusable for a year. |
| Order retractions by `at` | Changes counts of stored data, and does not help when the retraction itself was dated wrongly. |
| Redate as before, and have `void` add spans in the future | An observation with `at` would still not count, and the void would guess. |
| **Let a claim pass a clock and keep its `at`** (1085593) | Version 4 of the block, with `after`. No rule of counting changes: retractions go by id, and voids by `at`. |

The node uses it only when the clock to pass is over 10 minutes ahead, which no right claim can be. The store had assumed in two places that an observation's clock is its `at`.

The wrongly dated claim itself still needs a void that spans its date.

## Ready before the clocks were heard

The test of a clock that is a year ahead failed about once in 15 runs: just after the start, a claim was dated by that clock. Readings went at most every 550 ms on a link, and
watermarks within milliseconds, so a node could cover three hosts with two votes. The simulation showed it at once, when asked at each millisecond. A reading that could move the
median now goes with the next heartbeat on every link (3fc797d). Waiting for three votes before a node is ready would have stopped a lab of two hosts.

Topic: Claims and records
