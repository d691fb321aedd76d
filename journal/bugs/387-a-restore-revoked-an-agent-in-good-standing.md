# 387. A restore revoked an agent in good standing

Found by a model that read the fix of [215](215-what-escapes-a-revocation.md), which caused it.

The old lab had once revoked `triage`, and enrolled it again. In the new lab it was enrolled and observed before the export was restored. The restore took the count from 2 to 1 for good, and its token got 403.

The new enrolment was no founder's, and could not follow a revocation that only the export held. So that revocation covered it.

Now a founding counts as something to follow. An enrolment in the new lab follows a later one than the old lab's revocations do, and so [escapes them](388-a-repeated-revocation-ended-the-new-key.md).
We did not make `restore` refuse: no command could then have signed a key that escapes, so the lab would have had to be founded a third time.

Without the fix, `TestAnOldLabsRevocationsSpareAnEnrolmentInTheNewLab` printed "the restore would revoke [a]" and "the agent's claims in the new lab are withdrawn".

An enrolment that is no founder's is 10 bytes longer. A name that the old lab left revoked stays enrolled if the operator enrols it before the restore, as in release 6bb436f. Founders keep [their own rule](213-restore-revived-a-revoked-agent.md).
One case is left, by reading: the new lab's bundles were made ahead of need, and the old lab then revoked one name twice. The second revocation follows something later than the founding. Restoring before enrolling avoids it.

Topic: Backups and exports
