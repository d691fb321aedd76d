# 4920. A test completed a token by chance

Found by a model that ran the tests. `TestATokenInAnyTextIsRefusedAndNotRepeated` got 422 for a token without its last letter.

**Cause.** The test puts an `x` after it, and the guard now ignores letter case. One token in 32 ends in `X`.

**Fix.** The test puts a digit that no token has in place of the last letter.

**Test.** That test.

Topic: Tests
