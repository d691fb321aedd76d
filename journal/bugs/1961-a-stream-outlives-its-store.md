# 1961. A stream that was held back outlived its store

Found by a model that [recorded labs from outside](../measurements/an-outsiders-record.md). A node's index was damaged, so it reopened its store, and was ready three seconds later.
Its feed and its watch stayed connected, and sent only heartbeats from then on. The feed missed 9,790 claims. A pager would have missed every page.

**Cause.** A stream learns that its store has failed when it next reads it. But it does not read while the node is catching up, and a failed store makes the mesh say just that.
The node then builds a new store and a new mesh, while the stream goes on asking the old one. If the stream read first, it ended properly, so two tries by hand did not show it.

**Fix.** A stream that is held back also asks whether its store has failed. Its reader then resumes on the new one.

**Test.** `TestAStreamEndsWithItsStore` closes the store under a feed and a watch, ready and catching up. Without the fix, neither ended if it was held back.

Topic: The store
