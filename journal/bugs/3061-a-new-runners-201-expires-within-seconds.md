# 3061. A new runner's 201 expires within seconds

Found by a model that tested from outside. As 3060, under a policy: the claim was three days old as it was made.

**Cause.** As in 3060.

**Fix.** After a start, publishes wait up to 2 s for the clocks of most hosts. An ephemeral node refuses them until it has heard one. A permanent node that starts alone takes its first publish up to 2 s later.

**Test.** `TestANodeThatSaysItHasHeardTheLabDatesByIt` and `TestANodeDatesNothingUntilItHasHeardTheLabOrListened`.

Topic: Expiry
