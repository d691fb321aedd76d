# 4159. A stalled restore stops all reads with no alert

Found by a model that tested the fix for [3252](3252-a-restore-pages-resolved-bugs.md) from outside. The metric and `/healthz` said that the node was ready, while `/readyz` would have had a balancer stop publishes.

The first two now show the hold, and the last does not. The test is `TestAHoldShowsInHealthButStopsNoBalancer`.

Topic: Backups and exports
