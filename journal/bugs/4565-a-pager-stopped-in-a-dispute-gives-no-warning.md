# 4565. A pager that was stopped in a dispute gave no warning

Found by a model that tested the clients from outside. A finding came and expired while it was away. This is the rest of 4240.

**Cause.** It saves a place to start afresh from, which the node does not refuse, and it warned only at a refusal.

**Fix.** At its start it asks whether the node could have resumed there.

**Test.** `TestAPagerThatWasStoppedInADisputeWarnsOfADropThatItMissed`, which failed before.

Topic: Watches and the pager
