# 3008. MCP took a joined bug's second resolve for a retry

Found by a model that tested from outside. Nothing was published, and the bug stayed open.

It read the finding's own open count. It reads the group's too. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestMCPGoesByAJoinedBugsGroup`.

Topic: The API, clients and the page
