# 1003, 1005. A page is delivered, refused for good, or retried

Both were found by a model that ran the guide's pager against receivers that misbehave.

**1003.** The guide used `curl -f`, which fails only from 400 up. A receiver behind a login gateway answered 302, the pager noted the page as delivered, and it was lost.

| Option | Verdict |
| --- | --- |
| `curl -L` | No. After a 302 curl sends a GET, and the login page's 200 is again a success. |
| A `--webhook URL` of our own | Not now. It would need flags for headers, proxies and certificates, which curl has. |
| Print the status, and take only 2xx | Chosen. The example in `--help` had the same fault, and now names a script. |

The webhook of `TestTheOperationsGuide` now redirects its second post. With the old guide that test failed, as the first page never came.

**1005.** The command was run until it succeeded. So one event that a receiver always refuses, such as a subject that its firewall takes for an attack, stopped every later page.

| Option | Verdict |
| --- | --- |
| Give up after so many tries | No. A receiver that is down for longer would lose pages, and the pager cannot tell the two apart. |
| Send later events first | No. A fall could then overtake its rise. |
| The command says which it is, by exit code 65 (`EX_DATAERR`) | Chosen. Only the command knows its receiver. |

The guide gives 65 for 413 and 422 alone. A 400 or a 403 is more often a wrong address or token, which would set every page aside.
The state keeps the last 1,000 such events, and the log names them all. The file's version is unchanged, since the field is only an addition.
An event that was set aside counts as reported, so its finding's fall is still sent. `watch-set-aside.txtar` is the test.

Topic: Watches and the pager
