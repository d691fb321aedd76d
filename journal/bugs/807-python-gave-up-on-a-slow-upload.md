# 807. The Python client gave up on an upload that kept moving

Found by a model that tested the clients.

**How it showed.** A batch of 3 MB, through a tunnel of 50 KB/s, raised `Unreachable` after two attempts of 45 s. The manual promises no limit on a transfer that keeps moving.

**Cause.** The body went to one `sendall`, whose time-out is for the whole call.

**Fix.** The body is given to `http.client` as a file, which it sends in pieces of 8 KiB.

**Test.** `test_an_upload_that_keeps_moving_has_no_time_limit` stands a narrow line in for `sendall`, and timed out without the fix. The first case then stored its 1,000 claims in 63 s.

**Cost.** One system call for each 8 KiB.

**What was left.** A model that read the fix found that the first case had shrunk the kernel's buffers. With the default ones they take megabytes at once, so the wait for the reply starts while those are still being sent.
Both clients then say that the node did not answer, though it stores the batch. `TCP_NOTSENT_LOWAT` would shrink the sender's share, but not a tunnel's; we did not try it.

**Second fix.** Only the node knows that the upload still moves, so it says so: a `100 Continue` every 15 s, if the request has `Echomem-Progress: true`. Both clients send that.

| Option | Why not |
| --- | --- |
| Wait longer, by the size of the body | At 4 KB/s, a frozen node would be noticed after 12 minutes for 3 MB. |
| `102 Processing` | Python's `http.client` skips only 100, and takes 102 for the answer. |
| Send it to every caller | Some HTTP libraries fail on a 100 that they did not ask for. |
| Ask with `Expect: 100-continue` | Go's server then closes the connection after each refusal, which is dear in an overload. |

`TestOnlyACallerThatAsksHearsThatItsUploadIsArriving` and `TestAnUploadThatTheNodeSaysIsArrivingIsNoTimeOut` cover the two ends.

Topic: The API, clients and the page
