# 483. A pager that was moved in a split paged again at the heal

Found by a model that tested the clients under load. A fall and a rise were paged on one side. The other side named the finding as standing, on its first two claims, which counted as agreement. The heal then replayed both, and they were paged again.

The replayed fall now lacks a claim that the last report rested on. [480](480-one-order-for-a-findings-states.md) has the fix, its test and its cost.

Topic: Watches and the pager
