# 1033. `min_count` between levels, and the first search, were slow in a large store

Found by a model. At 150 million claims, `min_count=20` gave an empty first page after 2 s, and the first search after a start took 10 s.

**Cause.** Findings were listed only as their count passed a power of two, so 20 went over all that had 16. Search's filters were kept only in memory, and made from the whole catalogue at the first search.

**Fix.** [Each count has a list, and the filters are stored](../design/stored-search-filters.md). `TestMinCountReadsNoFindingWithFewerWitnesses` and `TestTheFirstSearchAfterAStartReadsFewBlocks` fail on the old code.

Topic: The store
