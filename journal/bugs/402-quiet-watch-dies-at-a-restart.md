# 402. Under a policy, a quiet watch died at its node's restart

Found by a model that tested the clients. A reader's last id was that of its last event, however far the stream had got since. Once the horizon had passed that event, any break ended in a 410, and the next finding was missed.

The node now sends its position with each heartbeat if it has moved (`api/streams.go`), and both clients keep an id that comes without data. That came with [watches that cross a drop](../design/watching-across-a-drop.md), and costs one line in 15 s.
The first case now has both readers go on. `TestAQuietStreamHasHeartbeatsAndOutlivesEveryDeadline` expects the id after a heartbeat.

Topic: Watches and the pager
