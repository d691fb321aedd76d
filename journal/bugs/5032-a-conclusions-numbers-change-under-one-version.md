# 5032. A conclusion's numbers changed under one version

Found by a model that tested from outside. A conclusion lost one of two branches, and its open count fell. A pager that was then moved to a node which lacked the retraction paged the bug again. No release had this.

**Cause.** A version counted only the conclusions that had fallen whole, but at level 4 one can lose a branch and stand. It also missed an origin's earlier report of a run that it had already given, which can make another's root a copy.

**Fix.** A conclusion that has lost anything adds one step, and one that has fallen two. The walk that grades it already knows that. Once origins share a run in a root's finding, each observation with a run there adds a step.

**Test.** `TestAConclusionThatLosesABranchHasANewVersion` and `TestAConclusionWhoseRootBecomesACopyHasANewVersion`.

**What is left.** A conclusion that loses a second branch, and stands on a third, keeps its version. To count every fallen ancestor would need a walk beneath the fallen ones for each version.
That is 5032b, whose case is `test/open/5032b-a-second-lost-branch-keeps-a-conclusions-version.py`.
