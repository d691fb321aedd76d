# 4183. A replaced host with a slow clock loses its 201s

Found by a model that tested from outside. One of two hosts came back with an empty disk and a clock two days slow. Its 201 expired a second after the clock was put right.

**Cause.** A new disk has no lived time, and takes a peer's only up to its own clock.

**Still open.** Taking any peer's word would let one wrong node stop all publishes. Left to try: take it only on a disk with no past, in a lab of under three hosts.
