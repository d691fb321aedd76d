# 11412, 11417 and 11400. Events did the pager's work, and reset its timer

A model testing real processes found all three. The pager's own tests had judged it only after a quiet minute.

Each event of the condition's watch made its calls at once, ahead of any question. So one busy exploitable bug held up every page (11412), and each start walked all old verdicts first (11417).
An event now only queues its group, once, and each call is a turn of its own. What a new watch names, or repeats, goes on the idle queue. That gets one turn in nine while the pager is busy.
To skip a repeated event would be wrong: a question may have seen the condition fail between two snapshots.

Any event that was no fall also restarted the 5 s before a fall. So a busy bug never fell by its condition, or as a duplicate (11400). Only a crossing of the threshold does that now.

With `--if`, a bug that rose while the pager was stopped still waits for up to three calls for each newer verdict.

`TestAPagerKeepsUpWhileAJoinedBugStaysBusy`, `TestOldVerdictsHoldUpNoPageAtAStart` and `TestABusyBugFallsThoughItStaysAtTheThreshold` show them.

Topic: Watches and the pager
