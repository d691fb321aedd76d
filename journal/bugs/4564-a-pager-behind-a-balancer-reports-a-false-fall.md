# 4564. A pager behind a balancer reported a false fall

Found by a model that tested the clients from outside. Its stream came from one node, and its questions went to another, which had just been cut off.

**Cause.** An answer that covers the whole lab was believed whatever its version, though it may be 5 s old.

**Fix.** That holds only of a question asked 5 s after the finding's last report. An earlier answer goes by its version, so a true fall is not delayed.

**Test.** `TestAnAnswerThatMayBeOlderThanAReportDoesNotUndoIt`, which failed before.

Topic: Watches and the pager
