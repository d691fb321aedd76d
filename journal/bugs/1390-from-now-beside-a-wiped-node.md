# 1390. `--from now` beside a wiped node skips a backdated finding

This is what [the record of arrivals](../design/arrivals.md) leaves of 486. A model that tested it from outside started a new pager beside a node that was refilling an empty disk.
Findings that were published after that start, but dated ten minutes back, were never paged.

**Cause.** A node that refills cannot tell when the lab accepted what it pulls, so `GET /v1/standing` goes by the claims' dates.

It was first written down as a limit. But the two histories are not alike to every node: any peer that kept its disk knows which came first. So it is a bug, and a lost page.

**Fix.** No date decides any more. Where a node's record does not show that a finding stood, it asks a peer which of the finding's witnesses that had accepted by then (`mesh/recall`).
A claim for which no peer vouches is news. These were reasoned, and the last was built.

| Way | Verdict |
| --- | --- |
| Skip nothing | It loses no page, but a pager that boots with a new machine pages the whole lab. |
| The peer gives the earliest date among what it accepted later | One number, but one claim backdated by a year pages a year's findings. |
| The peer lists the backdated claims that it accepted later | A claim that the asker has and the peer still lacks would pass for old. |
| The peer answers the whole query | A peer would supply a count. |
| The peer says, for each id, whether it had it | Every doubt is a "no", which can only add a page. |

The time travels as an age, counted back from the clock in the peer's own Hello and stretched by the tenth that a clock may be slewed. So neither delay nor a wrong clock makes it late.

**Costs.** What rose in the last ninth of the wait's length before the start is paged too. If none of 16 peers has a record of the time, as when all run 1a5a7f9, everything that stands is paged.
Under `min_cited`, or `open` with a resolve, any later claim in a finding pages it.

**Tests.** `watch-from-now-wiped.txtar`, and `TestAPeerSaysWhatStoodBeforeAStoreWasFilled`, which replaces the test of the rule of dates.

Topic: Watches and the pager
