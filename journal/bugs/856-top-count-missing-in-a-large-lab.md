# 856. A large lab's export had no `top_count`

Found by a model that tested the fix for [199](199-unflushed-node-exports-nothing.md).

**How it showed.** After a revocation had lowered 210,000 findings, the header had no `top_count`. A lab that was founded again then replaced a backup with a lasting finding.

**Cause.** Only one page of `sort=count` was read, and a page can end empty with more to come.

**Fix.** The pages are followed. The first case passes.

**Test.** `TestTheHighestCountIsFoundPastAnEmptyPage`.

Topic: Backups and exports
