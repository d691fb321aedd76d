# 5533. Going back a release and forward again makes backups fail

Found by a model that tested from outside. Every node went back to de97a1f and was upgraded again. Claims then expired before the next backup, and each run failed, with nothing lost.

**Cause (not traced).** It seems that de97a1f writes the manifest without its [bookmarks](../design/lost-or-expired.md).

**Not fixed.** The way out is that of [4156](4156-after-an-upgrade-every-backup-fails.md). Without the check a backup takes lost claims for expired ones, which is worse.
Bookmarks in a file of their own would outlast that release, but also any loss that it had met meanwhile. That was not built.

Its case is `test/open/5533-going-back-and-forward-makes-backups-fail.py`.
