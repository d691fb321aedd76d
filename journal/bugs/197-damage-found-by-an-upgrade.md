# 197. Damage that an upgrade found was not counted as a loss

Found by a model that tested the operator's tools.

A bit flipped unnoticed in a lab of one on 0.2.0. The upgrade's rebuild reported it, and the next `export` replaced a backup of 501 claims by an empty one.

[179](179-an-export-after-damage-replaced-the-good-one.md) counts a loss by the store's note of what it had flushed, and the releases wrote none. With no note, the count is now what the replay passed over: one for the damage, and each record that it left without an ancestor.

Without the fix, `TestDamageIsALossWithNoReceiptToo` got 0 for 51. The first case now keeps its backup.

The cost is that a tear in what a release had not yet flushed counts too, since nothing tells it from damage. A lab of one then exports only after a start with `--assume-ready`. Damage at the very end of such a log still shows nothing. Nor, by reading, does damage that an interrupted rebuild had already passed.

The interrupted rebuild was [shown and fixed later](../design/corners-that-had-no-test.md).

Damage at the very end is now a loss too, unless it has the shape of a torn write: see [gaps in a log](../design/gaps-in-a-log.md). `TestDamageAtTheEndOfALogThatNoManifestCountsIsALoss` failed before.

Topic: The store
