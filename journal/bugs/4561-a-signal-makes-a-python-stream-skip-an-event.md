# 4561. A signal made a Python stream skip an event

Found by a model that tested the clients from outside. A handler that raised while an event was arriving lost that event, with no error.

**Cause.** Only a broken connection made the stream connect again. After any other exception it read on from the middle of the event.

**Fix.** Any exception ends the connection, and puts the position back unless the event itself was malformed.

**Test.** `test_an_event_that_a_signal_cuts_short_comes_again`, which failed before.

Topic: The API, clients and the page
