# 4656. Going back a release brings dropped claims back

Found by a model that tried to break the fix of [3309b](3309b-a-stray-of-the-last-releases-drop-comes-back.md). A node that once had damage was upgraded, taken back and upgraded again, and dropped claims returned on every node.

**Cause,** by reading. The spare records stay in the log until the next drop. Going back before that has the earlier release rebuild the index, and that accepts them.

**Fix.** The start that finds them takes them from the log, by a drop of no claim. It costs that start one commit of the index. On a full disk they still wait for the next drop.

**Test.** `TestTheStartThatFindsAStrayOfADroppedClaimTakesItFromTheLog`.

Topic: Expiry
