# 12211b. If both holders of a 201 are cut off and crash within about 7 s of it, and the lab makes a cut meanwhile, it can expire before any backup has it

A model found this on real processes. It is open. [Its case](../../test/open/12211b-201s-whose-holders-crash-at-once-expire-in-no-backup.py) is expected to fail.

Two nodes that are cut off give 201s between them, and both crash at once. When they return they drop those claims, before any backup has them, though backups ran all along.

**Steps:** five nodes under a policy, with a backup every 3 s. Two are cut off, acknowledge, and are killed. The operator retires them, which stands for a lab in which they are a tenth,
and the rest make a cut. The two start again with their disks. The folder is then read as an archive, in a lab of its own. With CONTROL they are killed only after 15 s.

**Right:** the archive has every acknowledged claim.

**Promise:** docs/expiry.md ("to lose nothing, add to that folder more often than --at-least"),

**Cause:** internal/mesh/unspread.go:tendUnshared writes a claim down only once it is overdue, about 7 s later. Until then only memory says that the lab has not seen it.

Topic: Backups and exports
