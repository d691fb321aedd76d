# 558. Long headers take a node past 1 GiB

**Found by** a model that read the fixes for memory, at dbf3802. Five agents held 2,000 watches, 30 exports, 2,000 reads and 3,400 relays, each with a header of 60,000 bytes. The node reached 1,177 MiB, and 733 without those headers.

**Cause.** A request may have 64 KiB of headers, and no share pays for them.

**It is open.** Its case is in `test/open/long`. No fix has been tried.

That model also took out the guards of `TestNoCallTakesANodePastItsMemory` one at a time. It fails without the budgets for results and for replies, but passes without those for events, for bodies and for all agents together.
It checks no status, and floods from one agent for 2 s, so it is weaker than its name.
