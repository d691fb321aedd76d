# 5533. Going back a release and forward again makes backups fail

Found by a model that tested from outside. Every node went back to de97a1f and was upgraded again. Claims then expired before the next backup, and each run failed, with nothing lost.

**Cause.** de97a1f drops the fields of the manifest that it does not know, and so its [bookmarks](../design/lost-or-expired.md).

**Not fixed.** The way out is that of [4156](4156-after-an-upgrade-every-backup-fails.md). Without the check a backup takes lost claims for expired ones, which is worse.

## Two attempts

We kept the bookmarks in a file of their own too. A start took them back unless the manifest showed a loss, past or present. The case then held.

Then two nodes of three alone had a confirmed bug, which was backed up. Both lost their claims and refilled while they ran de97a1f. They were upgraded again, and the horizon passed the bug.

| The file | What the two lost | The next run |
| --- | --- | --- |
| None, as now | `log/` | Fails, and keeps the bug |
| In `data/` | `log/` | Exits 0 without the bug |
| In `data/log/` | `log/` | Fails, and keeps the bug |
| In `data/log/` | The `.log` files | Exits 0 without the bug |

Once de97a1f has refilled an emptied store, nothing shows that it was ever empty. So the file turns a refusal into the loss of [3200](3200-a-backup-takes-lost-claims-for-expired.md), and was not kept.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: Backups and exports
