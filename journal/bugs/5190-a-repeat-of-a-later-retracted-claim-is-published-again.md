# 5190. A repeat of a later retracted claim is published again

Found by a model that tried to break the fix of 5001. Two claims had one key, and both were retracted. Each repeat of the second was stored anew. Those are withdrawn, but reopened a fixed bug once the retraction was voided.

**Cause.** `saysMore` compares a request only with the first claim that spent its key.

**Not fixed yet.** The fix of 5001 stays, since that bug lost a claim that got 201. Left to try: compare with each withdrawn claim of that key.

Its case is in `test/open`.
