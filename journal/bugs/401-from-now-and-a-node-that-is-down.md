# 401. `--from now` swallowed what rose while the node was down

Found by a model that tested the clients. The pager started before its node, as at a boot, and a finding that rose 8 s later was never paged. What to skip was listed when the node first answered.

The pager now writes the time of its first start to its file before it calls the node, so a restart keeps it too. It skips a finding only if the witnesses from before then reach the threshold (`pager/fromnow.go`).
Going by `last_at` alone was simpler, and would page every old finding that had been seen once more.

`TestFromNowSkipsOnlyWhatStoodAtTheFirstStart` passed over the finding that rose without the fix. The cost is one explanation for each finding seen since the start, once.
It goes by the claims' `at`, so a claim that is published during the wait and dated before the start counts as having stood.

Topic: Watches and the pager
