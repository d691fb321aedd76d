# 3551. MCP's report makes a new claim at each retry

Found by a model that tested from outside. MCP's `report` makes another claim each time that it is called with the same arguments.

**Steps:** call `report` three times on one unchanged log, in one session, as a host does that has timed out.

**Right:** one claim, whose id each call gives, as with `observe`.

**Promise:** "While the server runs, a call with the same arguments gives the same claim, so a retry adds nothing." (docs/agents.md)

**Cause:** importReport in internal/tools/mcp/report.go takes no pin, so the importer dates each call anew.

**Fix.** The server keeps the first call's date for those arguments, attachments and that state of the file. If the node refuses all of a repeat, as once it is before the horizon, the call is dated anew.

**Test.** `TestAReportThatIsRepeatedIsOneClaim`.

Topic: The API, clients and the page
