# 3358. Search misses a Turkish or Greek verdict

Found by a model that tested from outside. A search finds nothing if one of its words is a verdict with a dotless i or a final sigma.

**Steps:** an agent observes libfoo with the verdict "açık", and searches for "libfoo açık".

**Right:** the finding is listed, as it is for an English verdict, and as it is when the same search also has subject=libfoo.

**Promise:** `q` is "Words that the subject must hold, anywhere and in any letter case, but for up to four that spell the verdict."
(docs/reference/fields.md)

**Cause:** query/search/search.go, mayMatch, looks up the verdict's number by the folded words ("açik"), and the catalogue has it by the verdict as
signed.

**Fix:** a search no longer looks verdicts up by number: see [3655](3655-a-search-leaves-out-near-matches.md).

**Test:** `TestASearchFindsItsWordsInTheSubjectOrTheVerdict`, which failed before.

Topic: The API, clients and the page
