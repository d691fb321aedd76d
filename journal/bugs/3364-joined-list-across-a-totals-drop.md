# 3364. A joined or ranked list went wrong across a total's drop

Found by a model that tested from outside. It left a bug out, or gave one twice.

The drop took claims on which the first page's groups and counts rested. The next page gets 422. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAJoinedListLeavesOutNoBugWhoseGroupChangesBetweenPages`.

Topic: Expiry
