# 3562. MCP's fetch skips files after a retraction

Found by a model that tested from outside. MCP's `fetch` leaves out a file of a standing claim, with no word, if another claim is retracted between
two of its pages.

**Steps:** two agents attach 10 inputs each to one finding. Fetch the first page, of 16. The first agent retracts. Fetch with `next`.

**Right:** all the second agent's 10 files are written, or the call is refused so that it is begun again.

**Promise:** "If there is more, the answer gives next, to pass as after." (docs/agents.md) "If a list cannot go on without a gap, after gets 422"
(docs/reference/api.md)

**Cause:** saveSome in internal/tools/mcp/fetch.go pages by offset, in a list from which withdrawn claims vanish.

**Fix:** `next` has a hash of the keys of all that the earlier pages gave. If the list no longer starts with those, the call is refused, and says to
begin again. `explain` has the same cursor ([1040](1040-mcp-did-not-fit-common-hosts.md)). The last item's id would not do there, since one cursor
pages ten lists.

**Test:** `TestMCPSkipsNothingWhenAListChangesBetweenPages`, which failed before.

Topic: The API, clients and the page
