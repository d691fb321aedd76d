# 3455. After a restart a damaged node takes a drain

Found by a model that tested from outside. Known damage was kept only in memory (K64), so a drain rested on it and 201s were lost. It is now in the manifest.

Test: `TestKnownDamageOutlastsARestart`. [The design](../design/what-stored-and-drained-rest-on.md) has the rules and their costs.

Topic: The mesh
