# 3521. Both halves of a lab drop their witness

Found by a model that tested from outside. In a long, even split each half dropped its own witness of one finding.

**Cause.** Any ready node led a drop, and both halves are ready.

**Fix.** Only a node that is in touch with over half of the lab leads a drop. See [what each drop rests on](../design/what-each-drop-rests-on.md) for the cost. An uneven split can [still lose both](145-split-lost-both-witnesses.md).

**Test.** `TestHalvesOfALabMakeNoCutSoTheirWitnessesMeet` and `TestOnlyAMajorityLeadsADrop`.

Topic: Expiry
