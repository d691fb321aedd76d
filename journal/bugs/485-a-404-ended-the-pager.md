# 485. A 404 from `explain` ended the pager

Found by a model that read the pager. It asks for a finding and then for its explanation. If the finding expired between the two, or a proxy had no route, the 404 ended the run. So did one while `--from now` worked out what had stood.

The first is now no answer, and is asked again. In the second, a node's 404 means that the finding has gone, and a proxy's is waited out like a node that is down. It costs nothing.

`TestAFindingThatGoesBetweenTwoCallsDoesNotEndThePager` and `TestFromNowOutlastsA404ForAListedFinding` both ended with the 404 without the fix.

Topic: Watches and the pager
