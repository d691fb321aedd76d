# 4610. A chown counts as a reboot

Found by a model that tested from outside, in the first form of a fix for [302](302-recent-snapshot.md). With one node of three dead, a restart after `chown -R` stopped every read.

**Cause.** That form took a new time of change on `node.key` for a copy over the folder. We had thought a reboot's doubt cheap, but an entry point may run `chown` at every start. After `cp -a` a file's three times are just as after `chown`.

**Fix.** The sign is now room that is reserved past the lock file's end, which only a truncation frees. Test: `TestANewOwnerAfterACrashRaisesNoDoubt`.

Topic: The mesh
