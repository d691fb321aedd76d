# K7. A backdated claim can expire between two backups

It was a known limit, from the project's own journal. A claim that is published just after the horizon is old at once, and the next drop may come within seconds.

A cut is sealed before it is marked for, so it is enough that one run comes between the seal and the drop. Nodes know from [bookmarks](../design/lost-or-expired.md) when the lab was last backed up. If that is within the grace, a drop waits the whole grace, as it does for a dead machine. The test is `TestARunOfABackupComesBetweenEachSealAndItsDrop`.

So such a lab drops a grace later. One that is backed up less often than its grace still has the gap, and so does `--now`. Waiting for a daily run would cost a day's claims in disk on every node, and would let a forgotten job hold up expiry.
