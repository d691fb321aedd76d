# 1004. Past 1.28 million records, an export could not be restored

Found by a model that gave 4,000 agents a new key each day for 330 days. `export` exited with 0, and `restore` with "token too long".

Fixed by [reading the header as a stream](../design/replacing-an-export.md#a-header-of-any-length-1004). Files that were written before restore too.

Topic: Backups and exports
