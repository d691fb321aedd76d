# 372. An overtaken rise kept its `synced_at`

Found by a model in a follow-up test. In a replayed rise, fall and rise, the first rise looked current, so a reader that acts only on current events paged twice.

An event was compared with the newest state alone, which was the same. Now the watch looks for news anywhere in between, in the history of changes that a reckoning keeps anyway, and under each set of records in turn
(`query/watchevent.go`). Marking the earlier events within a batch would have been simpler, but a batch can end between the two.

`TestJustTheLastEventOfEachFindingIsCurrent` failed with "event 4 is outdated: got false". The cost is one more count for each event.

Topic: Watches and the pager
