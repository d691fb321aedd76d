# 364. A slow search with few matches gave 503 for good

**Found by** a model that read the fix for [361](361-newest-first.md), which caused it. 20 of 400,000 long subjects matched. The search had come in six short pages, and now every try ran past its deadline.

**Cause.** To choose between sorting a list and picking it out of all births, the node first read 1,025 of its members. For a rare word that is the whole catalogue, and no page could end meanwhile.

**Fix.** A sort that has taken half a second is given up, and the list is picked out of the births, where a page can end. Both ways give one order and one cursor, so the clock decides only how long a page is.

**Test.** `TestASearchThatTakesLongerThanADeadlineComesInPages` gives each disk read 10 ms of a fake clock, and printed "context deadline exceeded". Its first form passed without the fix, since eight workers read at once.

**Cost.** Each page of such a search wastes up to a second of its two.

Topic: The API, clients and the page
