# 8500-8503. The new pager missed or repeated pages

A model found these on real processes, while testing [the pager that reports the present](../design/a-pager-reports-the-present.md). Its author had noted 8501.

| Bug | What happened | Fix |
| --- | --- | --- |
| 8500 | Two agents see a crash, one before the fix's commit and one after. `resolve --at` closes the first, so the open count is 1. A third agent sees it while the pager is away, or within 5 s. No page came, since one remembered sighting was still open. | The node also says whether its last resolve left the finding below the threshold. |
| 8501 | `--from now` starts while its node is down. What was confirmed until the node answered was never paged. | If the first answer takes over a second, the file keeps the start's time. A finding with a claim dated since is not skipped. |
| 8502 | A regression is paged on one side of an even split. The pager moves to the other side, and remembers the old sightings there. At the heal those are closed, and it paged again. | A node without a majority that lacks a remembered sighting does not replace the memory. |
| 8503 | The docs of 0.5.0 have a reader send `~` and its id after a 410, and no id after a second 410. It got 422, at its first drop. | Such an id gets 410. |

For 8500, two simpler rules were considered and not built: to page when any remembered sighting is closed, or when too few of them are open. Both page for a bug that never fell, since the pager does not remember the witnesses that came after its report.

8501 goes by dates, so it has two errors left. An old bug that is seen again during the outage is paged once. One that is confirmed during the outage only by claims dated before the start is skipped.
To go by when the node accepted them would end the second, but needs a question about the past, which the design removed. [It now does](8501-from-now-went-by-dates.md).

## What held

Five pagers (the manual's recipe, `--if` alone, `--changes` with and without `--joined`, and `--joined` by count) ran on three nodes through random observations, retractions, resolves, kills, moves and splits.
After each of 27 rounds, in six runs, their last words were compared with the findings, and none differed. Three of the runs had links, and two had expiry with a total.

`TestAStreamBeginsAtOnceAndOnALineOfItsOwn` failed because its fake node never sent the hint `named`, for which `--from now` waits. It now does.

Topic: Watches and the pager
