# 472. A restarted pager missed a rise that a void made

Found by a model that read the fix of [404](404-pager-moved-in-a-split.md), which caused it. With one node of three down, a pager reported a fall by retraction and was restarted on the same node. The retraction was voided, and the rise was not reported: the pager wanted a further claim, and this rise needs none.

The cause, the fix and the test are those of [471](471-pager-restarted-after-a-fall.md).

What is left: if the pager had to start a new watch after the fall, as after a move, such a rise waits until the node covers the whole lab or another claim joins the finding. By claims alone it looks like a node that has not heard of the fall.

The rule described here has since been replaced: see [480](480-one-order-for-a-findings-states.md).

Topic: Watches and the pager
