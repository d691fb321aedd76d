# 4594. A finished restore's hold comes back from a repaired machine after going back a release, and stops all reads

Found by a model that tested a fix from outside, before any release had it. The hold of a restore that has finished comes back and stops every node's reads, once the lab has gone back a release and forward again.

**Steps:** a lab of de97a1f is upgraded. One node of three dies during a restore, which is run again and finishes. The two others go back to de97a1f,
and are upgraded again. The third is repaired and starts. With CONTROL the two only restart.

**Right:** the lab answers.

**Promise:** "you can go back in the same way" (docs/operations.md); restarting a node may cost time only.

**Cause:** de97a1f saves the manifest without Holds, so the end is forgotten, and the node that returns tells all of an open hold.

**Fix.** The holds that have ended are also in `data/restored`, which de97a1f leaves alone. Open ones are not, since that release may finish their restores unnoticed.

**Test.** `TestTheEndOfARestoreOutlastsAReleaseThatKeepsNoHolds`.

Topic: Backups and exports
