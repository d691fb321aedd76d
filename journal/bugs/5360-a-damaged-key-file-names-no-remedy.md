# 5360. A damaged key file names no remedy

Found by a model that damaged each file of a node in turn: see [the sweep](../measurements/damage-to-each-file.md).
With a bit flipped in the enrolment within `node.key`, the node stopped with "announcing this node's address: bad record", which names neither the file nor a command. The warning for an agent's damaged key named no command.

**Cause.** The enrolment is first verified as the node announces itself, and only the reading of the file gave advice.

**Fix.** Both name the file and the `enrol --replace` that makes another.

**Tests.** `TestAKeyWithADamagedEnrolmentStopsTheNodeWithItsRemedy` and `TestADamagedKeyFileIsReportedWithItsRemedy`.

Topic: Running a lab
