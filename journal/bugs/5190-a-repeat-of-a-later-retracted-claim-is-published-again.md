# 5190. A repeat of a later retracted claim is published again

Found by a model that tried to break the fix of 5001. Two claims had one key, and both were retracted. Each repeat of the second was stored anew. Those are withdrawn, but reopened a fixed bug once the retraction was voided.

**Cause.** The node compared a request only with the first claim that spent its key.

**Fix.** It is also compared with the last 256 that were retracted or voided. The bound keeps an agent that gives one key to ever new text from making each request read all of it. Past it, a repeat is stored and withdrawn.

**Test.** `TestARepeatOfAnyRetractedClaimOfAKeyGetsThatClaim`.
With the fix undone at cd7f4c3e, it failed.

Topic: Importing
