# 5932. A node that refills after a drop keeps expired text

Found by a model that tested from outside. A node that was wiped just after a drop, or restored with `--latest`, got a dictionary with an expired password, and still had it 45 s later.

**Cause.** Only a node's own drop [retired dictionaries](1522-expired-text-stays-in-a-dictionary.md).

**Fix.** A log that has dropped nothing counts it as a drop when its node has caught up in a lab that has a horizon, or has had one.
To retire each dictionary that comes from a peer would reach more, but nodes would then go on retiring each other's new ones.

**Cost.** One more packing of the log for each new or refilled node of such a lab, after the usual wait.
A node that has dropped claims, and is then given such a dictionary by a restore, still keeps it until its next drop.

**Test.** `TestALogThatWasFilledAfterADropRetiresItsDictionariesOnce`.

Topic: Expiry
