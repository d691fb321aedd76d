# 120: A power cut emptied the keys of a folder that had just been copied

**Found by** a model that tested disks. A node was moved to another volume, started, and acknowledged a claim. After a power cut nine files were empty, and it never started again.

**Cause.** Only `data/` was flushed at a start.

**Fix.** Before it opens its store, the node flushes its settings, keys, token, certificate and records, and every folder above them. It opens them for reading, so that a
read-only key is flushed too. `syncfs` was rejected, since it waits for every other program's writes.

**Test.** `TestAFolderThatWasJustCopiedSurvivesAPowerCut`, on ext4, printed "no answer to /v1/claims/...". **Cost:** a flush of each of those files at each start.

Topic: The store
