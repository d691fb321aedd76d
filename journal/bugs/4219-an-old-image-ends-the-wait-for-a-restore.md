# 4219. An old image ends the wait for a restore

Found by a model that tested from outside. One machine on an old disk image ends a lost lab's wait for its restore, and the lab answers as whole.

**Steps:** as 3700, but with an image in place of a copy. A claim gets 201 after the image is taken. Every disk is lost. Two machines are installed
again from their bundles, and the third is put back from its image.

**Right:** no answer at full `connected` lacks the claim.

**Promise:** "Only a trusted permanent disk or the operator ends a loss", and "With no proof against [a rollback], it is not" trusted. The table in
docs/guarantees.md allows it for several machines, and then only at partial `connected`.

**Cause:** Table.Judge lets one Unproven disk make up for blank ones (n.level+n.unproven), and every debt ends once all have met. The history looks
like two lost disks and a reboot, so a fix costs that one a `found --again`. CONTROL remounts the disk as it was.

**Fix.** The disks of one rebooted machine make up for no blank one, just as they make no majority. The test is `TestWhichDisksEndTheWaitOfBlankOnes`. [The design](../design/counting-only-on-evidence.md) has the cost.

Topic: Backups and exports
