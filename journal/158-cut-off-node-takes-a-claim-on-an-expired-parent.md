# 158. A node that had heard of no drop took a claim on an expired parent

Found by the model that fixed [154](154-publish-during-a-drop.md). A wiped node that is cut off knows no horizon, so it answers 202 for a claim whose parent has expired everywhere. The claim waits until it is purged. A node that has heard a peer gives 503.

**It is open.** Its case is in `test/open`.
