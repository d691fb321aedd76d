# 4070. An export replaces the last copy of a revocation

Found by a model that tested from outside. A lab was rolled back past a revocation but no claim. `covers` compared only claims, and `backup` kept the record in silence.

Both now fail if a record of the authority is missing. The tests are `TestAFileGoesOnlyIfTheNewOneHasAllItsClaims` and `TestEachRunFailsAfterALossOfRecords`.

Topic: Backups and exports
