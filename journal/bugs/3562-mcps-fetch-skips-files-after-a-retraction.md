# 3562. MCP's fetch skips files after a retraction

Found by a model that tested from outside. MCP's `fetch` leaves out a file of a standing claim, with no word, if another claim is retracted between
two of its pages.

**Steps:** two agents attach 10 inputs each to one finding. Fetch the first page, of 16. The first agent retracts. Fetch with `next`.

**Right:** all the second agent's 10 files are written, or the call is refused so that it is begun again.

**Promise:** "If there is more, the answer gives next, to pass as after." (docs/agents.md) "If a list cannot go on without a gap, after gets 422"
(docs/reference/api.md)

**Cause:** saveSome in internal/tools/mcp/fetch.go pages by offset, in a list from which withdrawn claims vanish.

**Not fixed yet.** Left to try: make `next` the last claim's id and position.

Its case is `test/open/3562-mcps-fetch-skips-files-after-a-retraction.py`.
