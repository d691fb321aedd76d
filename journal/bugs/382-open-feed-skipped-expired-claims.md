# 382. An open feed skipped expired claims in silence

Found by a model that tested 8ea00bc. A cut-off node held its feed back, and dropped ten claims before it was ready again. The feed went on without them, though a resumed one got a 410.

Resuming checked that no later claim had gone, and following only that the index still had the reader's place. Both now use the first check, and the code that stepped over gaps is gone.

`TestAnOpenFeedThatExpiryOvertakesIsGone` got no error without the fix. The cost is one count in a bitmap for each step.

Topic: Watches and the pager
