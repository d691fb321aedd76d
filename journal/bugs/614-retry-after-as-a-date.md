# 614. Both clients ignored `Retry-After` as a date

Found by a model that tested the clients. A node gives seconds, but a proxy may give a date. Both clients read that as no wait, and came back six times too early.

Both now read a date with their standard library, against their own clock. It costs nothing. `TestRetryAfterMayBeADate` and `test_retry_after_may_be_a_date` got a wait of 0 without the fix.

The first case still failed then, with seconds as well as a date. `import` makes one attempt by itself, to tell of a 429, and went straight on to the client's retries. It now waits first, as does the pager between its rounds of retries.
`TestAnImportIsNotBackBeforeRetryAfter` was back at once without that.

Topic: The API, clients and the page
