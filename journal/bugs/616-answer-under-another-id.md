# 616. MCP answered some requests under another id

Found by a model that followed up the tests of the clients. The SDK reads an id as a float and keeps an integer, so 9007199254740993 was answered as 9007199254740992, and 1.5 as 1.

Such a request is now refused under its own id, and nothing is done. Serving it would need a table that maps ids both ways, in cancellations too, for ids that the protocol advises against or JavaScript cannot hold.
`TestMCPAnswersEachRequestUnderItsOwnID` got those two wrong ids without the fix.

Topic: The API, clients and the page
