# 1042. A Python stream could not be closed from another thread

Found by a model that wrote an asyncio agent, which read a watch through `to_thread` and never exited.

**Cause.** `close` closed the response, which takes the lock that a waiting reader holds, so it waited for the next heartbeat.
It also meant only "drop the connection", so the reader then connected again.

**Fix.** `close` sets an event and shuts the socket down, which wakes the reader. Only the thread that holds the stream's lock closes
the response. The pauses between retries wait on the same event. The reader gets `StopIteration`, and `last_event_id` stays at the last whole event.

**Test.** `python/tests/test_closing.py` closes a stream while it waits for an event, for a reply and to retry. All three failed before.

**Cost.** A closed stream stays closed: to go on, open another with its `last_event_id`. A reader that is in the middle of a TCP or TLS
handshake has no socket to shut down yet, and ends when that does or times out. `close` does not wait for it.

Topic: The API, clients and the page
