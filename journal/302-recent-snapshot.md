# 302: A node on a recent snapshot made a majority

**Found by** a model that checked histories. A crashed, and its `data/` was put back from 20 s before. With C, which had been down, it was ready at once, and
gave 404 for 200 of its own 200 201s. Epochs rise once a minute, so nothing told the snapshot from the disk.

**Fix.** The [receipt](301-a-store-knows-what-it-has-lost.md) lies outside `data/`, and is exact. A lead said that an image of the whole folder, of any age, is trusted beside a
peer that missed its later epochs, and that was true too. So the receipt also holds its own file's time of birth, which no `cp`, `tar` or `rsync` can
carry over. The first version missed a copy that was written over the existing files, so each start now makes the file anew. A folder that is a copy counts as old until it has caught up. The time of the last change was rejected for this, since `chown -R` moves it.

**Test.** `TestARecentLossMakesNoMajority`, with a snapshot of the store, one of the folder, and an earlier run's folder written over it. Without the fix the node answered at 2 of 3, with 1 claim of 21.

**Cost.** A folder that is moved to another volume needs a majority of the other nodes once. If all are moved together, all must come back.

**What is left.** A snapshot of the whole folder's file system or machine keeps times of birth, as does a copy from the same run that is written over the existing files. If every peer that saw a later
epoch is away too, the node and its peers hold exactly what they would after a power cut at the moment of the snapshot. No rule can refuse the one and let a majority come back from the other.
