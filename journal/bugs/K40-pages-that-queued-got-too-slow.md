# K40. Pages that queued got `too-slow`

Two fault tests each failed once in CI, on a busy machine, with one 503 `too-slow` for a page. The same page took 40 ms on a copy of the store, so we had put it down to a stall of 5 s.

**The cause,** by our reading, needs far less. A test's node has two cores, so an agent has one turn for dear reads. The audit asks one node for about ten lists at once, as one agent, and a call's 5 s include its wait for that turn.
A page may end early, with a cursor, but only 2 s after its own turn began. So pages of half a second each were enough to refuse the last. We did not reproduce the failure with real processes.

**The fix.** A page that begins within 3 s of its deadline takes a tenth of what is left. Under such a queue pages are shorter, and a list takes more calls.

`TestSlowPagesThatQueueEndBeforeTheirDeadline` queues sixteen. Before, the third was past its deadline. A node that stops for 3 s in mid-page still answers 503.

Topic: The API, clients and the page
