# 3016. A Go range body was named by its inliner

Found by a model that tested the unchanged program from outside. Plain and debug builds gave one crash two findings.

**Cause.** Only `.funcN` was known as a closure.

**Fix.** `-rangeN` is one too. Such findings get a new name once.

**Test.** `TestARangeBodyIsNotNamedByItsInliner`.

Topic: Importing
