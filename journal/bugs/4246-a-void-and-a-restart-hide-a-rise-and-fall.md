# 4246. A void and a restart hide a rise and fall

Found by a model that tested from outside. A pager that is away for a void and a clean restart of its node misses rises and falls, though every claim
is held.

**Steps:** stop a pager. Two agents confirm a bug, and one of them is then voided. Restart the node cleanly, and start the pager.

**Right:** it reports the rise and the fall, as it does with no restart.

**Promise:** "It outlasts restarts of the node, and misses nothing." (watch --help) docs/reference/api.md allows the stream a 410 here.

**Cause:** after a restart Arrivals.After is not exact. afreshAt (query/watch/afresh.go) then fails canPlace, and replays the old claims under the
present records. It answers 200, so Pager.Skipping gives no warning either.

**Fix:** the node's record of arrivals already notes each void and revocation with the log's end at the time. A watch now takes their places from
that, and thinning keeps them, at about 80 bytes each. If a power cut has taken that part of the record, the watch gets 410 and the pager warns.

**Test:** `TestAPagerThatWasAwayForAVoidAndARestartMissesNothing`, which failed before, and `TestThinningKeepsWhereAWithdrawalCame`.

Topic: Watches and the pager
