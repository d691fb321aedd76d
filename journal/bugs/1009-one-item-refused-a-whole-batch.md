# 1009. One item refused a whole batch

Found by a model that tested splits. On a node that was catching up, a batch of 99 observations and one that named an unknown finding got 503 until the split healed.

**Cause.** Such a node cannot say that a finding does not exist, so it answers 503 and not 404. The batch took every 5xx of an item for a fault of the node.

**Fix.** That refusal stays with its item, still as a 503. The test is `TestAnUnknownFindingRefusesOneItemOnANodeThatIsCatchingUp`.

**Left as it was.** A node that is refilling still refuses a whole batch that may be a retry. Storing the rest could put a retraction ahead of the statement that it was to follow.

Topic: The API, clients and the page
