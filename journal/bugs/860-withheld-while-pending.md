# 860. A statement that was withheld while pending showed again

**Found by** a model that tested the core. A derivation with no verdict was withheld while it waited for a parent. Another agent made the same statement, and the first claim expired. A node that then restarted showed the text, and the others hid it.

**Cause.** `withhold` named the finding in its record only if the claim was in one, and a pending claim is in none. Nodes traced the finding from the claim, and kept that in memory.

**Fix.** The command works out the finding's id from the pending claim's subject and body. So the statement is also hidden in other claims while this one still waits.

**Test.** `TestAStatementThatIsWithheldWhilePendingIsHiddenInItsFinding` saw the text without the fix. In the first case all three nodes now hide it.

**Cost.** None. A record that was signed before the fix stays as it is: withhold any accepted claim of that finding to name it.

The same tester saw that the other claims of such a finding are `withheld` and still show their evidence. That is meant: only their body is the withheld text. The API guide said otherwise, and now says so.

Topic: The API, clients and the page
