# 6142. A rule's scenario passed without the rule

Found by CI, at 089942c0. With "a heal starts a search" switched off, `TestEveryNodeStartsToPullAsASplitHeals` passed on seed 1.

**Cause.** That scenario sees the rule only in a mean time, and was [known to miss it](../measurements/the-simulation-traced.md) on about one seed in seven. The likeliest change to have dealt the seed afresh is [6200](6200-a-crash-brings-back-what-a-node-owed.md).
The mean was 1.88 s without the rule, and 1.60 to 1.66 s with it, against a limit of 2.1 s.

**Fix.** The rule's scenario is now `TestASearchWastesNoTimeOnLevelPeers`, which counts the dials that follow word of a heal. Without the rule it fails on 20 seeds of 20. Both tests are unchanged.

We first tightened the limit to 1.8 s. That passed on CI's four seeds, but was fitted to them, so we undid it.

Topic: Tests
