# Containers and proxies

Bugs 1025 and 1026. A model ran a node as a platform would, and behind nginx with its defaults. `import` and `restore` got 413, a pager behind two proxies paged nothing in 30 s, each TCP check of a TLS port logged a warning, and no alert fired for three plain faults.
The rejected ways below were reasoned, and not built.

| Need | Chosen | Rejected |
| --- | --- | --- |
| A read-only bundle | `--data` becomes the node's whole folder, and the bundle is only read. Its records are added to the folder's at each start. | `--data` as the store alone. The records and the outer copy of the state must outlast a wipe of the store, and would have had no place. To copy the bundle in would put keys on the volume, and miss a renewed certificate. |
| 413 | Each client halves, in one function, for batches, blocks and records. Times are pinned first, so the claims are the same. | A smaller batch for all: no size suits every proxy. To remember the size that passed would save a few refused calls, and needs state. |
| Buffered streams | A comment of 16 KiB, half a second after an event, and only if the request shows a proxy | `X-Accel-Buffering`, which the first nginx removes. Padding each write: a busy feed writes 40 times a second. Ending the stream after each event: a watch would be set up again each time. |
| Memory | The collector's soft limit is at most three quarters of the cgroup's, which `automemlimit` reads. It had a floor of 512 MiB. | Letting that library set the limit: our pacer sets it after every collection. |
| CPU | Nothing. Go's own `GOMAXPROCS` follows the cgroup, and a node never widens past what it started with. | |
| A disk that fills under a policy | The last hour's trend counts once free space is a fifth below its low of the two days that ended six hours ago. | The hour's trend alone fires between any two collections. |

**Halving nearly bred a stall.** The importer sent a whole batch again after a 429. With an allowance below one batch, its first half would spend that each time, and the second would never pass. `PublishBatchJSON` now returns the results so far with its error, and the importer goes on from there.

**What is not shown.** No container engine was at hand, so the Containerfile has not been built, and no kernel has enforced a limit on a node in these tests. The caches and the budgets of requests do not shrink with the cgroup.

Topic: Running a lab
