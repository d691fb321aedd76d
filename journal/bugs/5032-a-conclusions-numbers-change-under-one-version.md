# 5032. A conclusion's numbers changed under one version

Found by a model that tested from outside. A conclusion lost one of two branches, and its open count fell. A pager that was then moved to a node which lacked the retraction paged the bug again. No release had this.

**Cause.** A version counted only the conclusions that had fallen whole, but at level 4 one can lose a branch and stand. It also missed an origin's earlier report of a run that it had already given, which can make another's root a copy.

**Fix.** A conclusion that has lost anything adds one step, and one that has fallen two. The walk that grades it already knows that. Once origins share a run in a root's finding, each observation with a run there adds a step.

**Test.** `TestAConclusionThatLosesABranchHasANewVersion` and `TestAConclusionWhoseRootBecomesACopyHasANewVersion`.

**What is left.** A conclusion that loses a second branch, and stands on a third, keeps its version. To count every fallen ancestor would need a walk beneath the fallen ones for each version.
That is 5032b.

**An attempt at 5032b.** A derivation's loss was made the mean of its parents' losses, with a fallen parent as 32,768, which needs no further walk. The case then held.
It was not kept. It fails `TestAReplayedEventHasTheVersionThatItsFindingHadThen`, which holds the exact `steps`, and a void of a retraction would lower `steps` by thousands.
We expect a moved pager then to hold back a later fall, but did not show it: two trials, both with a fall by a resolve, were told. Left to try: that, with `steps` not compared against a state that has more records.

**Ended** by [a change of rule](../design/a-pager-reports-the-present.md): the pager reports how things stand, and replays nothing. What is said above of open cases is from before that.

Topic: Counting
