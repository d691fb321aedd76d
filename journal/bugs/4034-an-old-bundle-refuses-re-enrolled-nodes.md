# 4034. An old bundle refuses re-enrolled nodes

Found by a model that tested from outside. Our first fix of 3623 took an unknown revocation for another founding. That rule is gone.

Test: `TestAnOldBundleDialsANodeThatWasRevokedAndEnrolledAgain`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Running a lab
