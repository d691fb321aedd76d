# 3200. A backup takes lost claims for expired

Found by a model that tested from outside. A lab under a policy lost every disk and began again. Once its horizon had passed a confirmed finding, a run exited 0, and a forget deleted the last copy. The run excused any missing claim from before the horizon.

It now needs the node's [bookmarks](../design/lost-or-expired.md). The tests are `TestEachRunFailsAfterALossFromBeforeTheHorizon`, `TestTheOperatorsWordExcusesOnlyOldClaims` and `TestARestartAndADropBetweenTwoRunsFailNeither`.

Topic: Backups and exports
