# 3002. The recipe's pager paged for `not-reproduced`

Found by a model that tested the unchanged program from outside. Two verifiers that failed to reproduce a crash woke someone.

**Cause.** As in [3001](3001-next-hands-out-not-reproduced.md).

**Fix.** The recipe and the tutorial give `--verdict reported`.

**Test.** As in 3001.

Topic: Watches and the pager
