# 4922. A test ended while a connection lingered

Found by a model that ran the tests. `TestBodiesThatAreOnlyAnnouncedKeepNobodyOut` once panicked as it ended, under the race detector on busy cores.

**Cause.** If the server's end of a connection closes before the handler sees the caller's, net/http sleeps for 500 ms on the unread body. Virtual time stops when the test returns, so that sleep was a deadlock.

**Fix.** The clean-up lets virtual time pass. No assertion waits any longer.

**Test.** A throwaway test that closed the server's end first panicked in the same place before the fix, and passed after it.

Topic: Tests
