# Draining a large pool

## The problem

`drain` asks again and again, and each call had the 5 s of any read. The log is handed over by position, so a later call takes up where an earlier one stopped. The pool is
handed over by id, 4,096 to a round trip, and each call starts that afresh. We suspected this by reading, and then filled the pool of one node of three with 2.5 million claims.
At b4e194d, on a busy machine, `drain` went between "only 0" and "only 1 of the other hosts" until it gave up after 60 s.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| A longer fixed time | The pool's size is a setting, and the round trip is anyone's. |
| Go on in the background, and let the next call collect the result | A new command could collect a drain that began before its caller's last publish. It needs a ticket, and state in the node. |
| The command doubles the time that it asks for | A drain that waits an hour for its second host would then trust an hour-old answer from the first. |
| **5 s, and 250 µs for each pending claim** (cc9f007) | No state and no new parameter, and nothing changes for an empty pool. It allows a round trip of half a second. |

A call can now outlast a client's minute of patience, so a long one starts its reply and sends a space every 15 s. The same pool drained in 27 s, and again in 11 s.

Topic: Running a lab
