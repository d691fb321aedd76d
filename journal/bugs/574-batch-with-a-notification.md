# 574. MCP never answered a batch that held a notification

Found by a model that tested the clients. The call in the batch was carried out and never answered, since the SDK waits for a response to the notification too. It also took `{"jsonrpc":"2.0","id":7}` for a response, and dropped it.

The transport now passes a batch's notifications ahead on lines of their own, and refuses a message with no method, result or error. A bad member of a batch is refused on its own line. Each message is decoded once more.
`TestMCPAnswersEachRequestUnderItsOwnID` got no answer to either line without the fix.

Topic: The API, clients and the page
