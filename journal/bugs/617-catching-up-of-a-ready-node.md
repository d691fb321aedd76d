# 617. MCP said "catching up" of a ready node

Found by a model that followed up the tests of the clients. A proxy gave 502 for the one read that follows a publish. That read was not retried, its error was dropped, and the headline took any missing count for catching up.

It is now retried for 3 s, unless it got a 503, and the headline gives the real cause. The row "a failed count is read again" of `TestMCPKnowsWhenARepeatedCallIsNew` got "the node is catching up" without the fix.

Topic: The API, clients and the page
