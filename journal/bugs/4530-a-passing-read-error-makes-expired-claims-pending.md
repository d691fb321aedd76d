# 4530. A passing read error makes expired claims pending

Found by a model that tested from outside, before any release had it. 26 of 200 expired relays were pending for good.

**Cause.** The fix of 4270 spared an unread part of the pool through drops. It had the records of claims that had since been accepted and dropped, and those passed for pending.

**Fix.** The manifest lists the parts that a drop could not read. Their records are taken only if they are retractions, or the horizon has not passed them. A claim there that was really pending, and is that old, is left to its second copy.

**Test.** `TestAnErrorThatPassesAfterADropMakesNoDroppedClaimPending`.

Topic: Expiry
