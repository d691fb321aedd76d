# 244. A publish on a reused connection was closed to make room

Found by a model that read the fix of [220](220-strangers-locked-agents-out.md), which caused it.

One connection published twice, read, and published three times more. While the last body was on its way, 100 idle connections passed the limit, and the publish was cut off with no reply.

A connection that leaves a lane goes back to net/http inside a wrapper. Its next lane strips the wrapper, and counts the bare connection. `Keep` still looked up the wrapper, found nothing, and kept nothing.
Now the lane's connection replaces the one that `Keep` looks up.

Keying the table by the socket would need no such step. But net/http and a lane then share one entry as they hand a connection over, and the order of their reports would matter.

Without the fix, `TestAConnectionIsKeptInItsSecondLane` printed "the kept connection was closed to make room". The fix adds no work to a request.

Topic: The API, clients and the page
