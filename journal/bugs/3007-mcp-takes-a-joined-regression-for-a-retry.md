# 3007. MCP took a joined bug's regression for a retry

Found by a model that tested from outside. Nothing was published, and the bug stayed closed.

It read the finding's own resolve. It reads the group's. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestMCPGoesByAJoinedBugsGroup`.

Topic: The API, clients and the page
