# 3363. A joined list left out a bug that was linked between two pages

Found by a model that tested from outside. It gave no error.

The bug no longer led its group, and the new leader was ranked by its old count. Every page keeps the first page's groups. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAJoinedListLeavesOutNoBugWhoseGroupChangesBetweenPages`.

Topic: The API, clients and the page
