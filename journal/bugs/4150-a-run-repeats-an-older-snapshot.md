# 4150. An overtaken run repeats a snapshot from before it began

Found by a model that tested the fix for [4067](4067-overlapping-runs-pile-up.md) from outside. It assumed that whichever run overtook its second try had begun later. That one could itself be a repeat.

Each snapshot now records after which number its claims were fixed. The test is `TestAnOvertakenRunRepeatsNoSnapshotFromBeforeItBegan`.

Topic: Backups and exports
