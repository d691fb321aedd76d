# 343. A refilled node had no horizon

Found by a model that tested 0.2.0. A wiped node had refilled with only the kept claims, so it had nothing to collect and set no horizon. It gave 404 for an expired claim, and took a retraction of it as pending for ever.

A [cut](../design/expiry-by-cuts.md) is now the lab's, and no watermark passes between cuts. So a node is ready only once it has the horizon, which costs it one marking after the refill.

`TestARefilledNodeHasTheHorizonFromItsFirstAnswer` covers it. A publish does not wait for the node to be ready: see [154](154-publish-during-a-drop.md).

Topic: Expiry
