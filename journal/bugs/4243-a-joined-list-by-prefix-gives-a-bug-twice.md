# 4243. A joined list by prefix gives a bug twice

Found by a model that tested from outside. A joined list by prefix gives one bug twice, if an older member reaches the node between two pages.

**Steps:** "bug z" is observed on a node that is cut off. On the others "bug a" is confirmed and linked to it. Read the first page of
joined=true&prefix=bug&limit=1, which is "bug a". Heal the split, and read the other pages.

**Right:** the bug is listed once, or `after` gets 422 (what the fix of 3363 left).

**Promise:** `joined=true` lists a bug once; "Later pages keep the order and the groups of the first" (docs/reference/api.md).

**Cause:** selection.measure (query/findings.go) uses the present groups for a finding accepted after the first page, and mayList passes any leader >=
first.Claims, though other members of its group were there to be listed at the first page.

**Fix:** a finding that came after the first page is not listed if it has a group. Two late members could otherwise each lead on a page of their own.

**Test:** `TestAJoinedListGivesABugOnceThoughAnOlderMemberComesBetweenPages`, which failed before.

Topic: The API, clients and the page
