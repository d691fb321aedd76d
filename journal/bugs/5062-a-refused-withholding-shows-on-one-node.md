# 5062. A refused withholding shows on one node

Found by a model that tested from outside. `withhold` through a node with a full disk failed with 507. That node hid the text all the same, long after it had room, while the others gave it.

The cause, the fix and the test are those of [5063](5063-a-refused-record-takes-effect-later.md).

Topic: Running a lab
