# 5560. An import on a refilling node resolves again

Found by a model that tested from outside, at de97a1f too. An unchanged file was imported again while its node refilled. Its resolve closed a regression, and its sighting reopened a fixed bug.

**Cause,** read and not traced. The import asks after its earlier claims with a stale read, and takes "not refilled yet" for "never imported".

**Not fixed yet.** Left to try: wait for the node, and let `madeClaims.add` know claims that were accepted after the command began.

Its case is in `test/open`.
