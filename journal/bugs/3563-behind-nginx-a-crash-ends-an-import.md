# 3563. Behind nginx, a node's crash ended an import

Found by a model that tested the unchanged program from outside. It exited with 1, as for bad input.

**Cause.** Over HTTP/1.0 nginx takes the node's death for the end of the reply, and both clients took cut JSON for a stranger's.

**Fix.** Both try again.

**Test.** `TestAReplyThatEndsEarlyIsTriedAgain` and `test_a_reply_that_ends_early_is_retried`, which failed before.

Topic: Importing
