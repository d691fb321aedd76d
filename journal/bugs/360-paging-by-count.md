# 360. Paging by count skipped and repeated findings

Found by a model that tested the counts. Between two pages one finding gained a witness and another lost one. The first was on no page, and the second on two.

The cursor was a count and a finding, and each page ranked by the counts of its own moment. Now the cursor carries the first page's place in the log and in the records. Later pages
rank by the counts of that moment, which the store can work out as it does for a watch, and filter by and show today's.

| Option | Why not |
| --- | --- |
| Refuse the cursor after any change | A busy lab could never read a second page. |
| Keep a snapshot for each cursor | Memory for readers that never come back, and lost at a restart. |

If a drop has thinned a finding that may also have changed since the first page, its old count cannot be had, and the cursor gets a 422. So does one from an earlier release.
Our first try refused every cursor after any drop, and `TestPageCursorsCrossAHorizon` rightly failed: a drop alone changes no count.

`TestPagesByCountListEachFindingOnceWhileCountsChange` found a finding listed 0 times without the fix. Cost: later pages work out two counts for each candidate.

Topic: The API, clients and the page
