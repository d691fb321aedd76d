# 5960. A pager that was behind paged a finding after reporting it as expired

Found by a model that checked a recorded history, and repeated by one that tested from outside. It is in de97a1f too.
A pager with a slow `--exec` was moved while its 60 bugs expired over several drops. It reported rose, fell, rose, fell for 16 to 32 of them.

**Cause.** A new watch's events lie unread while the pager asks after findings, so an answer can be later than the next event. Only the horizon on the fall showed that, in three ways wrongly:

- It was read once for a whole pass of questions, so a fall by a later drop had an earlier horizon than its claims.
- It was left out if the call for the status failed.
- The rise was believed unless its own horizon was earlier. It is the same if only the far horizon moves, or if the event is sent after the drop. A second record had this.

The last was also reported as 5963.

**Fix.** The horizon is read after each 404, and a failure that may pass is tried again. A rise that has no later claim than a fall that was asked after, and has one from before the horizon,
makes the pager ask once more. It is left out if the finding is still down, with fewer claims. Versions alone cannot decide, since old claims may come back after a split.

**Cost.** One more call for each finding that expired while the pager was away.

**Tests.** `TestAFallHasTheHorizonOfTheDropThatMadeIt`, `TestAFallWaitsForANodeThatCannotSayItsHorizonJustNow` and `TestARiseFromBeforeADropIsNotToldAfterItsFall`.

Topic: Watches and the pager
