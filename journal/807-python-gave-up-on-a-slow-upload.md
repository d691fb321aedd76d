# 807. The Python client gave up on an upload that kept moving

Found by a model that tested the clients.

**How it showed.** A batch of 3 MB, through a tunnel of 50 KB/s, raised `Unreachable` after two attempts of 45 s. The manual promises no limit on a transfer that keeps moving.

**Cause.** The body went to one `sendall`, whose time-out is for the whole call.

**Fix.** The body is given to `http.client` as a file, which it sends in pieces of 8 KiB.

**Test.** `test_an_upload_that_keeps_moving_has_no_time_limit` stands a narrow line in for `sendall`, and timed out without the fix. The first case then stored its 1,000 claims in 63 s.

**Cost.** One system call for each 8 KiB. The first try worked.
