# 1540. A chain of summaries from new machines escaped reach

A model that tested the product ran a job that starts a fresh ephemeral machine, derives a summary from 900 observations and the last summary, and ends.
Under `--total 100 --reach`, none of its 14 summaries was refused, and the lab grew by 901 claims a job, to 16,218. The same job on a permanent node got 410 every third time.

Reach cannot judge a parent that has yet to come. It let that link pass, and meant to refuse the next. But each link came to another empty disk.

| Option | Verdict |
| --- | --- |
| Have the holder of the copy judge it | The claim is signed and stored by then, and is valid. It would spread. |
| A refilling node refuses every claim with a missing parent | Agents could not relay for the length of a refill. |
| **It gives 503 `undecided` to one with several parents, until it holds them** | Chosen, under `--reach` alone. A link with one parent brings nothing else into a chain. |

The job now gets its 410s, and the lab holds between 3,604 and 9,010 claims. `TestARefillingNodeLetsNoSummaryPastReach` failed before.

Two things remain. A chain of single parents, all signed on refilling nodes, keeps one claim a link. And a bundle that is older than the policy does not apply it until its first link has brought the records, which took some milliseconds on one machine.

Topic: Expiry
