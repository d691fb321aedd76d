# 13302b. After a restore, `void --after` exits with 0 and leaves a pending claim that later counts, if the nodes that now hold it are down

A model found this on real processes. It is open. [Its case](../../test/open/13302b-a-void-misses-restored-pending-claims-whose-holders-are-down.py) is expected to fail.

After a restore, `void --after` on the agent's own node exits 0 while the nodes that got its pending claim are down. It only warns of its coverage, and that claim then counts.

**Steps:** a lab of five. After a good claim, an agent publishes a conclusion that waits for its parent. The lab is backed up, loses every disk, and is
restored through another node. The holders of the conclusion stop. The operator voids all since the good claim. They return, and the parent comes.
With CONTROL they stay up.

**Right:** the conclusion does not stand, or void says that some may be left and exits 1.

**Promise:** docs/operations.md#withdraw-claims (it exits with 0 only once it has looked at all that the agent's nodes have acknowledged).

**Cause:** a void reads every pool that it can, but internal/api/voidhomes.go:unsearchedHomes makes it fail only for the agent's own nodes.

Topic: Backups and exports
