# 5340. A lone node that is backed up, and keeps crashing, expires nothing

It was a lead from a model that tested from outside. A lab of one under `--claims 20 --grace 10s`, backed up and killed every 5 s, still had 950 claims after 45 s.

**Cause.** A cut waits one grace for a frequent backup. Peers keep that wait through a restart, and this node has none.

**Fix.** Such a node does not wait. It has served each run itself, and so [knows which claims to spare](../design/waiting-for-a-backup.md).

**Test.** `TestALoneNodeThatIsBackedUpAndKeepsCrashingStillDrops`.

Topic: Expiry
