# 534: One ENOSPC kept the rest of a rebuilt index in memory

**Found by** a model that tested disks. The disk was full for the first second of a rebuild of 1,200,000 claims, which took 669 MiB where it takes 287.

**Cause.** No checkpoint is tried while the store is marked unwritable, and the worker that lifts the mark started only after the replay.

**First try.** That worker now runs beside the replay. `TestARebuildCommitsAgainOnceThereIsRoom`, which had printed that the replay had no commit, passed. The case did not: 658 MiB against 310. The
whole replay takes a few seconds, so most of it was done before the next probe. And a disk that stayed full would still have had no bound.

**Fix.** The replay also waits, once 400,000 claims are uncommitted and the disk takes no writes (`TestARebuildWaitsForRoomBeforeItOutgrowsItsMemory`). It does not wait from the start, because an index
that only just fails to fit must open, or no policy could free the disk.

**Cost.** A node whose disk lacks room for more than that much of its index does not open until it gets some. It logs that it cannot write. `verify` waits likewise for room in `TMPDIR`.

Topic: The store
