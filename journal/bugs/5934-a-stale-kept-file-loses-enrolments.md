# 5934. A stale copy of the bundle lets a new founding destroy enrolments

Found by a model that tested the fix of [5172](5172-the-remedy-for-a-lone-key-destroys-enrolments.md) from outside. A lab of one went back to de97a1f and was rekeyed there. It then lost its key, and followed the remedy on this release. Its agents' observations no longer counted.

**Cause.** de97a1f does not renew `records/kept`. A start kept the old bundle only if there was no copy yet, and then put the new founding's in its place.

**Fix.** It adds the old bundle's records to the copy first.

**Test.** `TestTheBundleOfANewFoundingTakesAwayNoRecordOfAFolderWhoseCopyIsStale`, with a power cut at each step.

Topic: Running a lab
