# 4654. A drop makes a regression read as resolved

Found by a model that tried to break the fix of 4008, before any release had it.

**Cause.** That kept a finding's last resolve though later witnesses had reopened it, and kept none of those.

**Fix.** An open finding keeps no far resolve for its own sake, and goes whole.

**Test.** `TestATotalLeavesTheLatestFixedBugsTheirResolves`.

Topic: Expiry
