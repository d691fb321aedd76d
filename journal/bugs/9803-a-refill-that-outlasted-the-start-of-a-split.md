# A refill that outlasted the start of a split never counted

A model found this on [1,000 real nodes](../measurements/three-zones.md): a zone was wiped, the lab split while it refilled, and both halves stopped reading. Another traced it on 24 processes.

## Cause

A wiped node is admitted once it holds a trusted majority's logs from after its start. If its refill ends in a split it does hold them, through its peer. But an age goes back only 4.4 s, so no heartbeat could say so. Each half then had only a third of the lab that counted.

## Fix

A node that has lost its majority says when it last had one, in a new field that older releases ignore. Whoever is in sync with it inherits that moment. The evidence is the same as before.

The first form had two faults:

- **A node that heard of its disk's earlier epoch only after its admission began again from that moment**, and so stayed out, on two seeds of four. It had been taken for old all along, so its evidence now stays. It is still admitted a second time, since that is what records the refill.
- **An age has no bound now, so a peer whose clocks had stood still could vouch for any later moment.** A node therefore tells nothing from before a pause that it has noticed, and the receiver adds to the age however far the sender's wall clock is behind its own.
  A model that tested this hid the freeze with a receiver's clock that was an hour slow (13101). So nothing is inherited from a sender that is over a second ahead. It would now take a frozen peer, and a clock that is slow by just as much.

## Cost and what is left

A median of the watermarks for each heartbeat, while the node has no majority. The age is stretched by two ninths, so a link that opens late in a long split may show too little, and the node then waits as before.
A zone that is wiped after the split begins still stops reads, as it must. A refilled node is still left out of `connected` until it has held every other's log.

`internal/mesh/simulation/majority_test.go` has the tests, and each rule's switch makes one fail.

Topic: The mesh
