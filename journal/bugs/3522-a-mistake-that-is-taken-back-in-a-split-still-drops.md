# 3522. A mistake that is taken back in a split still drops

Found by a model that tested from outside. `retain --all` exited 0 in one half of a lab, within the grace. The other half dropped by the mistake.

**Cause.** Half a lab could drop, and the command did not ask who had heard it.

**Fix.** Only a node that is in touch with over half of the lab leads a drop. See [what each drop rests on](../design/what-each-drop-rests-on.md) for the cost. A looser policy now fails unless its node reaches such a majority. 4011, 4181 and 4182 were ways round that.

**Test.** `TestOnlyAMajorityLeadsADrop`, and the script `retain-behind`.

Topic: Expiry
