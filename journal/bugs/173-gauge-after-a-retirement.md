# 173. The gauge stayed 0 when the holder of stored claims was retired

Found by a model that tested the core, at d75eae1. One node of three was down, and another published 50 claims. The third, which had their second copies, died and was retired. `echomem_one_copy_claims` stayed 0.

[132](132-retired-holder.md) was mended for pending claims only. Accepted ones were doubted only when a holder came back with a lost disk.

Now whenever any node leaves the roster, every node counts its whole log as having one copy, and makes the usual handover to a node that is staying. That takes a round trip if a peer is level.

The narrow fix was to look the retired node up among the holders that this process remembers. That misses a publisher that has restarted since, and the mirror image, in which the publisher is retired and its holder is left alone. `TestTheGaugeRisesWhenTheOtherDiskIsRetired` has all three, and without the fix each printed "the gauge is 0, and the claim has one copy".

The cost is one handover on each node for each retirement or rekeying, as after a restart of the whole lab. The gauge is a bound, and shows the length of the log meanwhile.

Topic: The mesh
