# 3307. A kill during a drop on a full disk was taken for a loss

A model that tested from outside found it. All 20,000 kept claims were there, but exports failed until `found --again`.

**Cause.** The log took the drop before the manifest had its count, so the rebuild numbered the claims too low.

**Fix.** The count is in the list of dropped records. See [a drop is one durable fact](../design/a-drop-is-one-fact.md).

**Test.** `TestADropThatIsCutShortNeitherHidesALossNorIsTakenForOne`, which failed before the fix.

Topic: Expiry
