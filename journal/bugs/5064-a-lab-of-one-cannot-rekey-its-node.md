# 5064. A lab of one cannot rekey its node

Found by a model that tested from outside. A lab's only node stopped on a damaged `node.key`, and named `enrol node --replace`, which needs a running node.

**Cause.** The way that needs none, `cluster init --authority`, lost the old agents' enrolments, so their findings counted 0.

**Fix.** [5065](5065-a-rekey-destroys-the-records-of-the-old-bundle.md) keeps those, and the error names that way. On a real node an old finding then counted 1, and 2 with a new witness.

**Test.** `TestAKeyWithADamagedEnrolmentStopsTheNodeWithItsRemedy`, with that of 5065.

Topic: Running a lab
