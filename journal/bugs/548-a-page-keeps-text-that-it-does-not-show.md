# 548. A page kept text that it did not show

Found by a model that read the code while fixing [540](540-relays-of-one-large-claim.md). A claim's text points into its source's block. A page of 1,000 relays that dropped a large source's body and evidence counted as small, and kept 1,000 copies of that block alive: 600 MB for one call.
A lineage kept up to 54 in the same way.

A page now counts the blocks that it keeps, and a lineage copies its few words. `TestAPageCountsTheTextThatItsRelaysDrop` shows the first. The cost is shorter pages of such relays.

Topic: The API, clients and the page
