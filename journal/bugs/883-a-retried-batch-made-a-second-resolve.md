# 883. A retried batch made a second resolve

Found by a model that tested the fix for [823](823-a-line-could-not-name-an-earlier-lines-finding.md). A batch had a derivation whose parent had not reached the node, and a resolve that named its finding. Another agent observed the finding, and the batch was sent again.
The resolve got another id. Once the parent came there were two, and the finding stayed closed after the agent retracted the one that it knew of.

**Cause.** That fix let the resolve cite the derivation, so both were pending. A retry looks for its first attempt only among accepted claims, and so cited the other agent's observation.

**Fix.** The fix for 823 is undone. The first attempt's resolve is refused, so only one is ever made.

To cite only an item that will be accepted was not built. The store decides that after the whole batch is signed, and there was no time to test a guess at it.

**Test.** `TestARetriedBatchMakesOneResolve` got two ids without this.

**Cost.** 823 was open again, until such a resolve was sealed after the rest is stored.

Topic: Counting
