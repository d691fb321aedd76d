# 471. A pager that was restarted after a fall lost the next rise

Found by a model that read the fix of [404](404-pager-moved-in-a-split.md), which caused it. One node of three was down. While the pager was stopped, a finding fell and rose again. The pager reported the fall, was restarted on the same node, and never reported the rise.

A replayed event has the counts of its own moment but today's `claims`, so the fall seemed to rest on the claim that made the rise, and the pager wanted one more. A running pager skips that check for a fall that its own watch told of, but it kept that mark only in memory.

The mark is now part of the state (`Watched` in `pager/state.go`). It is set from the entry that begins the report, so it outlasts a kill during delivery. A new watch clears the marks, and rewrites the file before it can save a cursor.

The simpler rule, to believe every event of a resumed watch, was rejected on reading. A fall that was learnt by a question can be ahead of the saved cursor, so the resumed watch would replay an older rise, which is [403](403-pager-events-older-than-an-answer.md) again.

`TestAResumedWatchIsBelievedAboutTheFallsThatItToldOf` printed `reported ["3 +end"], and not ["3 +f"]` without the fix. Its second half checks that a mark does not survive a move.

The cost is one optional field in the file, and one rewrite when a new watch begins after a fall.

The rule described here has since been replaced: see [480](480-one-order-for-a-findings-states.md).

Topic: Watches and the pager
