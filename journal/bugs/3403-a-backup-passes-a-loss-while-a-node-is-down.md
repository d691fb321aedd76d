# 3403. A backup passes a loss while any node is down

Found by a model that tested from outside. A run failed only if its node had heard from the whole lab since the last, and otherwise warned. A large lab always has a node down.

Now any lacking claim fails the run. A node other than the last run's gets 3 s to catch up. The test is `TestEachRunFailsAfterALossFromBeforeTheHorizon`.

Topic: Backups and exports
