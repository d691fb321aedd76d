# 4240. A watch passed over an expired finding in silence

Found by a model that tried to break the pager's fixes, before any release had them. It was away while a finding came and expired. The last release exits there.

**Cause.** The new start at an old place did not say that the node had refused to resume.

**Fix.** It warns. The claims are gone from every node, so no watch could report them, and to exit would miss later pages too.

**Test.** `TestAWatchWithNoFileOutlastsADropThatItMissed` wants the warning.

Topic: Watches and the pager
