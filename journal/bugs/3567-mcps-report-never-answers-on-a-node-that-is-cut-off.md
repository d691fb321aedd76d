# 3567. MCP's report never answers on a node that is cut off

Found by a model that tested from outside. MCP's `report` gives no answer for as long as its node cannot judge a publish, where `observe` says to try
again after 15 s.

**Steps:** enrol a node, and start it behind a firewall that keeps it from its lab. Call `report` through it.

**Right:** an answer within 50 s: the claim, or an error that says to try again.

**Promise:** "Both clients retry a call for 15 s when ... the answer is 429, 502, 503, 504 or 507." "While the node catches up, a reading tool fails
after 3 s ..., and publishing works but gives no count." (docs/agents.md)

**Cause:** publishBatch in internal/tools/importer/publish.go waits out `undecided` and 429 with no limit. The command says so on standard error, but
internal/tools/mcp/report.go gives it an OnWait that does nothing.

**Fix:** MCP's import gives up on a refill or an overload after 15 s, and says to try again. It still waits out its own byte limit, which ends by
itself, since a large report would otherwise never get through.

**Test:** `TestAnImpatientImportDoesNotWaitOutARefill`, which waited ten minutes before.

Topic: The API, clients and the page
