# 3655. A search leaves out near matches

Found by a model that tested from outside. A search silently leaves out a finding if a word has punctuation after it, or is only part of its verdict.

**Steps:** observe three bugs, and search for `CVE-2031-0042:`, `not reproduced` and `overflow`. CONTROL spells each as it was published.

**Right:** each search finds its bug.

**Cause:** internal/query/search wants each word in the subject as typed, and a verdict spelt in full.

**Fix:** the catalogue has each finding's verdict after its subject, and a search looks for every word in that one text. The rule about runs of words
that spell a verdict is gone. A word loses quotes around it and stops after it. The cost is a new version of the index, so each node rebuilds at its
upgrade, and a verdict's length in each entry before compression. The other way was to read one finding for each verdict's number at each search. That
needs no rebuild, but two verdicts can share a number, so it could still miss.

**Test:** `TestASearchFindsItsWordsInTheSubjectOrTheVerdict`, which failed before.

Topic: The API, clients and the page
