# 631. Three slips in the MCP server

Found by a model in an earlier round of tests. `retract` said `destructiveHint: false`, a refusal of altered text lacked `resultType`, and batches were taken under revisions that have none.

Each came from the server stepping round the SDK, or from one set of hints for all that publishes. `retract` and `resolve` now have hints of their own, the refusal is an ordinary error of the tool, and the transport notes the revision. None costs anything.
They were mended before this entry was written. `TestMCPKeepsToTheRevisionAgreed` covers the last two, and `cmd/echomem/mcp_about_test.go` the first.

Topic: The API, clients and the page
