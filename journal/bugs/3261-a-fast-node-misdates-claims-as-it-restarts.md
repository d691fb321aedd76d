# 3261. A fast node misdates claims as it restarts

Found by a model that tested from outside. Just after each restart, a node whose clock was an hour fast dated resolves by it, which hid regressions.

**Cause.** The API took publishes before the first link had opened.

**Fix.** After a start, publishes wait up to 2 s for the clocks of most hosts. An ephemeral node refuses them until it has heard one. A permanent node that starts alone takes its first publish up to 2 s later.

**Test.** `TestANodeThatSaysItHasHeardTheLabDatesByIt` and `TestANodeDatesNothingUntilItHasHeardTheLabOrListened`.

Topic: Clocks
