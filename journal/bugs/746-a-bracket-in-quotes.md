# 746. A bracket in quotes split a Rust crash

**Found by** a model that tested the fix for 645. One panic in `delim::<'<'>` was three findings.

**Cause.** Only the check of a symbol knew such brackets, and not the code that names it.

**Fix.** Both take them out by one rule.

**Test.** `TestABracketInQuotesIsNoPartOfARustName`, which fails without the fix.

**Cost.** Those subjects and runs change.

Topic: Importing
