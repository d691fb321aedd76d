# 365. The page said that a full node held no findings

**Found by** a model that read the fix for [561](561-sort-by-count-refused.md), which brought it out. With 1.9 million copied claims, the ranking gave 20 empty pages, and the first view said "This node holds no findings yet."

**Cause.** The page heeded `next` only under a filter, since no other list could be empty before its end.

**Fix.** It heeds `next` always, and says "Nothing matches so far." `TestAnEmptyPageThatIsNotTheLastIsNotCalledAnEmptyNode` shows it in a browser. The fix costs nothing.
Such a ranking still takes many requests, since each level works the counts out again.

Topic: The API, clients and the page
