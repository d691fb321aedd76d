# 5134. A node that was down brings an expired flood back

Found by a model that tried to break a fix of [3526](3526-479-a-large-voided-import-counts-again.md). One node of three missed the drop of 10,001 voided claims, and on its return all three held them again.

**Cause.** That fix kept a flood while the old claims were few, as each node counted them. The returning node lacked some, so it kept what the lab had dropped.

**Fix.** That change was undone. `TestAVoidKeepsItsClaimsWithKeysUnlessTheyAreAFlood` holds the rule as it was.

Topic: Expiry
