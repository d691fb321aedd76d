# 3651. The page calls a copy an independent origin

Found by a model that tested from outside. The page's lineage says "2 independent origins" of one log and its copy.

**Steps:** import one log with --run, and again as another agent without. Derive from both. CONTROL gives no --run.

**Right:** the origins are not called independent.

**Cause:** markCopies in internal/web/page compares the runs in the lineage, and lacks the claim that ties the log to its job.

**Fix:** a lineage's nodes, and the witnesses beneath a claim, say whether the node calls them copies. MCP's `explain` made the same guess, and looked
at one page of witnesses only. Neither says "independent" once a root with a run is withdrawn, since its copy is then no longer called one.

**Test:** `TestALineageTakesItsCopiesFromTheNode`, in Chromium, which failed before.

Topic: The API, clients and the page
