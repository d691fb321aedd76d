# 817. The Python client took a refusal for no answer

Found by a model that tested the clients.

**How it showed.** A batch of 12 MB went over 8 Mbit/s with an unknown token. The node answered 401 at once, and the client raised `Unreachable` after 21 s, which says that the claims may exist.

**Cause.** A node reads a refused body for 5 s, and then closes. The client took the failed send for the outcome, and never read the answer that was waiting.

**Fix.** After a send that the node has ended, the client reads. If no answer is there, that fails as before.

**Test.** `test_a_refusal_is_heard_though_the_node_stops_reading`, which without the fix got "Connection reset by peer". The first case then raised the 401 after 5 s.

**Cost.** None. The first try worked.

Topic: The API, clients and the page
