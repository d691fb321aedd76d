# 363. An empty filter listed everything

Found by a model in a follow-up test. `findings --subject "$UNSET"`, `?min_count=` and five more gave every finding or claim.

Both the commands and the API took empty for absent. The API now refuses an empty value in the one place that checks every query, so it holds for all calls, and a blank `prefix` too. `after=` is exempt,
since a paging loop naturally starts with it, and it selects nothing wrongly. `findings`, `claims` and `watch` refuse an empty filter or argument.

`TestAnEmptyFilterIsRefused` got 200 for each without the fix, and `search.txtar` covers the commands. The cost is a break for programs that send empty filters on purpose.

Topic: The API, clients and the page
