# 5001. A keyed observation gets 201, and is not stored

Found by a model that tested from outside. An agent retracts a claim, and gives its key to one with a new body. The reply is the old claim. If the retraction is then voided, the new sighting is not there to reopen the bug.

**Cause.** A node answers any request with a spent key by the claim that spent it.

**Not fixed yet.** We built a fix that stores a request which says something else, unless its key is its run or report, or it is dated before that claim. The case held, and so did three fault tests.
The tests of the API and the commands did not finish with it on a busy machine, so it is not in. Left to try: run those.

Its case is `test/open/5001-a-keyed-observation-gets-201-and-is-not-stored.py`.
