# 3612. One agent's restores take a gigabyte

Found by a model that tested from outside. Sixteen calls each held eight dictionaries and an endless run of skipped blocks, which counted towards no limit.

Each frame must now bring a block, so a parcel's limit ends it. These calls have a share of their own: one for each agent always, and two while the node has fewer than four. The same steps now peak at 113 MiB. The test is `TestNoRestoreRunsOutsideItsCallersShare`.

Topic: Backups and exports
