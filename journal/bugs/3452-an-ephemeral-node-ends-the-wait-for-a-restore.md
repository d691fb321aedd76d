# 3452. An ephemeral node ends the wait for a restore

Found by a model that tested from outside. A stopped ephemeral node refilled a lost lab with its old claims (K10). Its disk now vouches for nothing.

Test: `TestAFleetsOnlyPermanentNodeWaitsForTheOperatorAfterAWipe`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: Backups and exports
