# 624. A stalled batch was kept for 60 s

Found by a model that tested the guards. A batch that stopped after one byte was refused after 60 s, and every other call after 30.

The batch's reader looks ahead for a byte-order mark and ignores the error, counting on the next read to repeat it. But each read of a call set a new deadline.
Now a call's first error in reading is final, whoever ignores it, which [the check of a token](210-ended-token-in-open-requests.md) needs too.

`TestAStalledBodyIsGivenUpAfterOneWait` tries every call that has a body. Without the fix it printed "POST /v1/claims/batch: got 1m0s, want 30s". The fix costs nothing.

Topic: The API, clients and the page
