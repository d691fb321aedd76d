# 470. With a node down, a pager missed an expiry and the return after it

Found by a model that read the fix of [404](404-pager-moved-in-a-split.md), which caused it. With one node of three down, a pager reported a finding that was two hours old and was stopped. A policy dropped the finding, and the pager started again. It reported no fall, and so no rise when the bug was found anew.

A node that covers part of the lab was believed to have lost claims by expiry only once the horizon had passed the time of the *report*. Claims expire by their own time, which is earlier for all that a new pager reports.

For a finding that stands, the pager now compares the horizon with the `last_at` that it remembers (`expiresWith` in `pager/news.go`). Without one, as in an older file, it goes by the report. It does so for a fallen finding too: a fresh retraction of old claims must not be undone by a side that lacks it ([407](407-pager-pages-a-retracted-finding.md)). Believing a resumed watch, the fix of [471](471-pager-restarted-after-a-fall.md), was the first idea, but this rule is the one that judges a finding which a watch does not name.

`TestAFindingExpiresByTheTimeOfItsClaimsAndNotOfItsReport` printed `reported the fall of []` without the fix.

The cost: a pager that moves in a split believes a side that lacks a finding whose claims are all older than the horizon. What is left: if only the earlier claims have expired, and a node is down, the fall waits until the horizon passes the last one.

The rule described here has since been replaced: see [480](480-one-order-for-a-findings-states.md).

Topic: Watches and the pager
