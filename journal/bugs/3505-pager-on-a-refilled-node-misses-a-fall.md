# 3505. After a drop, a pager on a refilled node missed a fall

Found by a model that tested from outside. With another node down, a bug was resolved and came back, and the pager never reported the fix.

A joined version sums over links that a drop does not undo, though a refill does. So the refilled node seemed to lack claims, and its fall was held back.
A fall by a resolve that is later than all of the reported claims no longer waits. The two nodes' versions still differ, so any other fall can wait for up to 15 minutes.
See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestANodeThatLacksClaimsIsBelievedAboutAResolveThatIsLaterThanThemAll`.

Topic: Watches and the pager
