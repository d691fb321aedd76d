# 562. A batch of observations with hashes took seconds

**Found by** a model that tested the counts. With two million relays in 40 findings, batches of 200 observations took 9 and 11 s at d75eae1.

**Cause.** Evidence that is only the hash of a claim in the same finding is an echo. No table goes by hashes, so the check listed the finding's claims, and kept 16 MiB of such lists. Past that it made each anew.

**Fix.** From a finding's 64th claim on, the index lists each under the first two bytes of its hash. The check reads the first 63 and that one list, and the cache is gone. The batches take 0.03 and 0.04 s.
A table of all hashes would cost an entry for every claim, and the column of all hashes' first bytes is 400 MB in a full store.

**Test.** `TestAHashIsFoundWithoutGoingOverItsFinding` printed "the search took 268 reads", where it allows 30.

**Cost.** The index changes its format, and has one more entry for each claim of a large finding.

Topic: The API, clients and the page
