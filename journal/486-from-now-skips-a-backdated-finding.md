# 486. `--from now` skips a backdated finding that comes while its node is down (open)

Found by a model that read the pager; [401](401-from-now-and-a-node-that-is-down.md) had foreseen it. If no node answers at the pager's first start, it later works out what had stood from the claims' `at`. A finding that is published during the wait, and dated before the start, is never paged. `test/open/486-from-now-skips-a-backdated-finding.py` shows it.

No fix was built, since nothing records when a claim was published: its id's clock follows `at`. The node's own order of acceptance does not tell either, because a node that was down takes what came just before the start together with what came after. Skipping nothing after a wait would page all that stands at every first boot, against the flag's purpose. A fix needs a time of publication in the signed claim.
