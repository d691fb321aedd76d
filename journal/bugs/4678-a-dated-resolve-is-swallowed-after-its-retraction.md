# 4678. A dated resolve is swallowed after its retraction

Found by a model that tested from outside, in the fix of [3352](3352-built-at-hides-a-fix-that-did-not-work.md). An agent resolved a bug through MCP with `at`, retracted that, and made the same call. It said "Published", and the bug stayed open.

**Cause.** MCP renews a spent claim by a new date, which a request with its own time does not take.

**Fix.** The call is refused, and asks for another body.

**Test.** `TestMCPDatesAResolveByItsFix`.

Topic: Counting
