# 112. A collection overtook an export, which exited with 0

Found by an earlier check. A slow reader took an export while a policy was set, and got a sixth of the claims, a trailer, and exit 0.

An export walked the log by number, and passed over the claims that had gone meanwhile as it passes over those that had gone before. [Expiry by cuts](../design/expiry-by-cuts.md) mended it: the store notes how many claims
it holds as the export begins, and fails as soon as fewer of them are left than it has yet to send. Pinning them instead would let one slow reader fill the disk.

`TestAnExportThatExpiryOvertakesIsWholeOrFails` covers it; we did not run it against the old code. The first script for the bug now exits with 1 after 2,761 of 30,000 claims, and says that claims expired.
The failure is told by breaking the connection, which a proxy could hide until [110](110-export-cut-short-behind-a-proxy.md) was fixed. The cost is that such an export must be run again.

Topic: Backups and exports
