# 3060. A new runner dates its first claim by its image

Found by a model that tested from outside. An ephemeral machine booted three days slow. Its first sighting got 201, was dated before the bug's resolve, and did not reopen it.

**Cause.** The claim was dated and signed before the node had heard any clock.

**Fix.** After a start, publishes wait up to 2 s for the clocks of most hosts. An ephemeral node refuses them until it has heard one. A permanent node that starts alone takes its first publish up to 2 s later.

**Test.** `TestANodeThatSaysItHasHeardTheLabDatesByIt` and `TestANodeDatesNothingUntilItHasHeardTheLabOrListened`.

Topic: Clocks
