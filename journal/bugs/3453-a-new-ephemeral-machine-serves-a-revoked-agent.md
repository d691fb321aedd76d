# 3453. A new ephemeral machine serves a revoked agent

Found by a model that tested from outside. It took claims with only the records of its bundle (K21). It now hears from a permanent node first.

Test: `TestAnEphemeralNodeTakesNoClaimsUntilItHasHeardFromTheLab`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Running a lab
