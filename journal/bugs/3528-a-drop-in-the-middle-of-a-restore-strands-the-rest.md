# 3528. A drop in the middle of a restore strands the rest

Found by a model that tested from outside. A restore from a pipe that stalled for 25 s failed, with none of 900 confirmed findings back.

**Cause.** A restore was taken to have ended after one step of silence.

**Fix.** A restore runs until its own agent says that it is done, or has been silent for a grace. Heartbeats tell of one that has brought old claims, and no node leads a drop meanwhile. A full disk ends that wait, and so does the longest of `--at-least`, the grace and a minute, or a stream of imports would stop expiry. A program that imports old blocks, and never says that it is done, puts a drop off by a grace.

**Test.** `TestARestoreOnAnyNodeHoldsACutBack` and `TestASilentRestoreRunsUntilItsOwnAgentOrTheAuthorityEndsIt`.

Topic: Backups and exports
