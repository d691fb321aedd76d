# 423. A purge said 0, with 50 deleted

Found by a model that tested the clients. The reply was lost, the client sent the `DELETE` again, and reported the second answer.

A purge is no longer retried. If no node refused it, the error says that the claims may or may not have been purged, and the command exits with 3. The true number would need the node to remember purges by a key, which is a new protocol for a figure that `pending list` gives.
The cost is that a purge does not wait for a node that is restarting. `TestAPurgeWhoseReplyIsLostSaysSo` saw a second request without the fix.

Topic: The API, clients and the page
