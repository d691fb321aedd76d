# 5400. A retry kept part of a reply that was cut

Suspected by a model that tested the clients, and shown by a test. The Go client could return a `reason` or a cursor of one attempt in the answer of the next.

**Cause.** The second reply was decoded over what the first had filled in.

**Fix.** The value is cleared before the next attempt.

**Test.** `TestNothingIsKeptOfAReplyThatEndedEarly`.

Topic: The API, clients and the page
