# 4672. The retry of a moved observation is a second claim after an unlink

Found by a model that tested from outside. An observation was [moved past a fast resolve](../design/dating-by-what-was-heard.md) in a joined finding. Once the link was retracted, its retry saw no such resolve, and did not look for it. No release had this.

**Fix.** A request also looks if its own finding has a date that it could have been moved to.

**Test.** `TestAMovedSightingIsFoundOnceItsGroupHasParted`.

Topic: Counting
