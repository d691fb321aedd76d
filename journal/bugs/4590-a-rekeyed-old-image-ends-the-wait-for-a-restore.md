# 4590. A rekeyed machine on an old image still ends a lost lab's wait for its restore

Found by a model that tested a fix from outside, before any release had it. As 4219, but the machine on the old image is rekeyed. It then ends a lost lab's wait for its restore, and the lab answers as whole.

**Steps:** a claim gets 201 after an image is taken. Every disk is lost. Two machines are installed again from their bundles, and the third is put
back from its image. All three rightly refuse reads. The third is then rekeyed, and keeps its data/. CONTROL only restarts it.

**Right:** no answer at full `connected` lacks the claim.

**Promise:** "Only a trusted permanent disk or the operator ends a loss"; "A lab that has lost every disk answers no reads until a restore has finished".

**Cause:** under a new key manifest.Judge makes an Unproven disk neither Unproven nor Old, so Table.MayBeOld is false, and it admits itself on meeting all.

**Fix.** Under a new key an unproven disk is an old one. The test is `TestWhichDisksAreOldAndWhichOwe`.

Topic: Backups and exports
