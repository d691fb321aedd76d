# 4183. A replaced host with a slow clock loses its 201s

Found by a model that tested from outside. One of two hosts came back with an empty disk and a clock two days slow. Its 201 expired a second after the clock was put right.

**Cause.** A new disk has no lived time, and takes a peer's only up to its own clock.

**Fix.** Each claim [ages by the clock that dated it](../design/aging-by-the-dating-clock.md). Nodes record the dates that they give while any has lived to a later time than the lab's, so they need not agree on when a step has stood.

**Test.** `TestDatesAreKeptWhileAnyNodeHasLivedToALaterTime`.

Topic: Clocks
