# 3409. `covers` passes an export with a damaged claim

Found by a model that tested from outside. It read only each line's id, so `--replace` deleted the only sound file.

It now hashes each block of the new file, and verifies its signature and the records. The header gains the authority's key for that. An export that replaces a file pays the same, on all cores. The test is `TestAnExportWithAFlippedBitReplacesNothing`.

Topic: Backups and exports
