# 1920: The page showed a view under the next address

`TestAStackTraceKeepsEveryLine` failed once, after 1.8 s, on a crowded machine. Its message was lost, and 80 runs at a load of over 200 did not bring it back, so its cause is inferred.

A browser tells of a new address by an event, some time after the address has changed. An answer for the old view that came in between was shown, and marked as the new address's view.
The test goes to a finding while the first list is still on its way, waits for that mark, and reads the finding's tables at once. A reader would have seen the old view take the focus and the top of the page for a moment.

The page now drops an answer whose address is no longer current. `TestALateAnswerIsNotShownUnderTheNextAddress` forces that order, and failed on the old page.

The browser tests had two more gaps of this kind. Signing in now waits for the status, which moves the header's links, and for the first view, which takes the focus from a box that a test is about to type in.
Going to an address now waits for a fresh view, and not one that was there already.

Topic: Tests
