# 572. A Python stream deadlocked in a forked child

Found by a model that tested the clients. The child closed the parent's response, which takes the lock of its buffer. A thread of the parent held that at the fork, and does not exist in the child.

The child now only lets go of it, and opens its own connection. If the lock was held, the child keeps one descriptor until it exits.
In `test_a_child_reads_a_stream_on_which_a_thread_waited_at_the_fork` the child never ended without the fix.

Topic: The API, clients and the page
