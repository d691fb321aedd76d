# 3009. MCP put a bug with two witnesses above a joined one with three

Found by a model that tested from outside. It did so in a search with `joined` and `sort=count`.

It sorted each page again by the findings' own counts. It sorts by the count that was asked for. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestMCPGoesByAJoinedBugsGroup`.

Topic: The API, clients and the page
