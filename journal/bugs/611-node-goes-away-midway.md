# 611. A node that went away midway gave exit 1, not 3

Found by a model that tested the clients. An error in reading the body of an export, or of the reply to an import, was not marked as the connection's. So `export` exited with 1, and `restore` did not retry.

The one reader of both now marks it, and also a reply that a proxy ended short of its number of lines. It costs nothing. `TestATransferThatBreaksMidwayMayBeTriedAgain` got a final error and no retry without the fix.

Topic: The API, clients and the page
