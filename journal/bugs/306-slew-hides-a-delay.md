# 306: A slewed clock hid a delayed link

**Found by** a model, in an earlier check. One of two nodes was slewed back by 9 s, and its inbound link delayed by 7.5 s. It gave 404 at "2 of 2" for a claim acknowledged 5.3 s before.

**Cause.** A heartbeat was dated by an estimate of the receiver's clock that allowed for a drift of 500 parts in a million. A time daemon slews at 83,333.

**Fix.** A heartbeat echoes the receiver's own last reading, so the round trip is timed on one clock. [slewed-clocks.md](../design/slewed-clocks.md) has the options.

**Tests.** `TestASlewHidesNoDelay` on real processes, which failed on the old protocol ([slews-and-slow-machines.md](../design/slews-and-slow-machines.md)), and `TestASlewedClockPassesNoOldViewOffAsFresh` in the simulation.

**Cost.** The peer protocol changed. A watermark lasts 4.275 s, not 4.75, and ages a little at each hop.

Topic: Clocks
