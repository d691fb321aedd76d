# 3655. A search leaves out near matches

Found by a model that tested from outside. A search silently leaves out a finding if a word has punctuation after it, or is only part of its verdict.

**Steps:** observe three bugs, and search for `CVE-2031-0042:`, `not reproduced` and `overflow`. CONTROL spells each as it was published.

**Right:** each search finds its bug.

**Cause:** a guess: internal/query/search wants each word in the subject as typed, and a verdict spelt in full.

**Not fixed yet.** Left to try: match words against a verdict's parts, and ignore punctuation at their ends.

Its case is `test/open/3655-a-search-leaves-out-near-matches.py`.
