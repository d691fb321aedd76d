# 4401. A watch lost its place at a revocation among expired claims

Found by a model that reviewed the fix for a missed page. A watch that had started afresh got 410, so a pager would go on from the head.

The replay stopped where the record had come, and the index had forgotten that place. A replay stops only after a held claim. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAWatchThatStartsAfreshAtAnyOldPlaceEndsWithWhatStands`.

Topic: Watches and the pager
