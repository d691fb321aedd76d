# 335. One moved agent made `nodes` 2

Found by a model that tested the counts. An agent was enrolled again on another machine and repeated itself: `count` 1, `nodes` 2, and a watch on `min_nodes=2` fired.

`nodes` counted the node of every standing claim. Now each origin has one witness, its standing claim of the lowest id, and only that claim's node counts
(`standing/witnesses.go`). So `nodes` is the distinct `node`s in an explanation's `witnesses`.

The first idea was to cap `nodes` at `count`. That passes the case, but with Ada and Bo on one machine, Ada's move and repeat still raises it to 2.

`TestAnOriginCountsTowardsOneNode` got `[1 2]` for `[1 1]`. The oracle and the history checker have the new meaning.

Cost: a finding in which one origin signed on two nodes is counted from its steps, and not from its sum.

Topic: Counting
