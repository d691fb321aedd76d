# 4401. A watch lost its place at a revocation among expired claims

Found by a model that reviewed the fix for a missed page. The pager went on from the head, and missed a rise and a fall.

The replay stopped where the record had come, and the index had forgotten that place. A replay stops only after a held claim. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAPagerThatWasAwayDuringADropMissesNothing`.
