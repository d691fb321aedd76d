# 4220. Beside old empty nodes an old copy ends the wait

Found by a model that tested from outside. Beside empty disks that still run de97a1f, an upgraded node on an old copy of its folder answers as the
whole lab.

**Steps:** those of 3700, in a lab of three of which only the copied node has been upgraded. Only that node is asked.

**Right:** it answers no read until a restore.

**Promise:** "Old and new nodes work together"; "A lab that has lost every disk answers no reads until a restore has finished".

**Cause:** Table.Judge holds an Old disk back only if n.blank > 0, and de97a1f sends no Heartbeat.Blank, though it does send Lacking. CONTROL upgrades
all three.

**Fix.** An untrusted node of an earlier release is taken to be blank. `Lacking` would not do, since it ends once that node has met the old copy. If its disk is only old, it admits itself, and the upgraded node follows.
The test is `TestWhichDisksEndTheWaitOfBlankOnes`.

Topic: Backups and exports
