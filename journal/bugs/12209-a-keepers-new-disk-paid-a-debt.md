# A keeper's new disk ended a refilled node's debt

Two models suspected this by reading, and a third showed it on six real nodes. A refilled node lacked a 201 whose only other copy was on a stopped keeper, so it rightly left itself out of `connected`.
In a split the keeper was drained to the far side, and came back empty on the near one. The node then counted itself again, and gave 404 for its own claim.

It had now been in sync with every other node. But the keeper's log was a new one, and those of the far side were from before the drain. Only a node that left the roster started that reckoning again.
Now so does word that any node has begun to owe. Logs from the second before that word still count, as within a watermark's blur. Without that allowance a new lab of 300 missed its limit in `TestAFirstStartIsQuickAndQuiet`.

`TestAKeepersNewDiskPaysNoDebt` in the simulation fails without it.

Topic: The mesh
