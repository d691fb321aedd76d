# 486. `--from now` skips a backdated finding that comes while its node is down

Found by a model that read the pager; [401](401-from-now-and-a-node-that-is-down.md) had foreseen it. If no node answers at the pager's first start, it later works out what had stood from the claims' `at`. A finding that is published during the wait, and dated before the start, is never paged.

No fix was built, since nothing records when a claim was published: its id's clock follows `at`. The node's own order of acceptance does not tell either, because a node that was down takes what came just before the start together with what came after. Skipping nothing after a wait would page all that stands at every first boot, against the flag's purpose. A fix needs a time of publication in the signed claim.

**No exact fix is possible with today's claims.** Take two histories in which the node is down throughout. In one the backdated request is sent a second before the pager starts, and in the other a second after. A request with one `at` has one id,
so the node later receives the same bytes in both, and the pager gets the same answers. One must be skipped and the other paged.

| Option | Why not |
| --- | --- |
| Page what the node accepted after it came back, if it is dated before the node went | It pages the first history falsely, and still misses a claim that is backdated by less than the node was down. The node would have to store when it last was in sync, and say of each claim when it came. |
| Ask the peers when they accepted the claim | They keep no such time, and an agent's token is good on its own node alone. |
| Sign the time of publication | It is exact, but a new version of the block, which every node must know first. A retry with an explicit `at` would also get a new id. |

None of these was built.

**Fixed** by [the node's record of arrivals](../design/arrivals.md). The pager asks its node what stood, and the code described here is gone. The test is `watch-from-now.txtar`.

Topic: Watches and the pager
