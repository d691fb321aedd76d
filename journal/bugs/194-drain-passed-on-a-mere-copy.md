# 194. A drain passed on the last copy of a pending claim as one that may expire

Found by a model that tested the operator's tools.

## How it showed

Under a policy, a claim got 202 `pending` with two copies. Its node lost its disk while the other holder was down. That holder came back, was drained with exit 0, and was wiped. When the horizon passed, the claim read 410 everywhere.

## Cause

A drain had its peers adopt only what would have lasted on the drained node, and passed on second copies as second copies. That rested on the claim's own node still having it. That node had asked each peer once, before the copy reached them.

## Fix

A drain has everything adopted that it hands over. It still leaves out second copies from before the horizon, which is what [stopped expired claims from coming back](../design/expired-claims-that-came-back.md).

We weighed having the wiped node ask everyone again whenever a late peer answers. That misses a holder that is retired first and drained later.

## Tests

`TestADrainMakesASecondCopyLast` failed without the fix. Both forms of the first case now end with the claim on two nodes. The last line of `TestADrainMakesNoMereCopyLast` asked for the bug, against the promise that a drain
leaves every pending claim on two hosts for good. It now asks for the opposite, and the test is `TestADrainPassesOnNoExpiredCopy`.

## Cost

A claim with a mistyped parent lasts on more nodes after a drain, and must be purged on all of them together.

Topic: The mesh
