# 5500. A retraction of another's claim gets 201

Found by a model that recorded clients' requests under faults. If the other agent's claim arrives in the middle of the call, the retraction gets 201 where it should be refused.

**Not fixed yet.** A fix in `internal/publish` was built, with a test that fails without it. It came too late for anyone to try to break it, and is on the branch `fix/counts`.

Its case in `test/open` has the steps and the cause.
