# 3702. A mixed lab counts a refilled node

Found by a model that tested from outside. An earlier release passed on a watermark without its debt. It is now told that the node is untrusted, while the others are a majority.

Test: `TestAnEarlierReleaseCountsARefilledNodeOnlyIfReadsNeedIt`. [The design](../design/counting-only-on-evidence.md) has the rules and their costs.

Topic: The mesh
