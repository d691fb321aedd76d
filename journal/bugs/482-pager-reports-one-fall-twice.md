# 482. A moved pager reported one fall twice

Found by a model that tested the clients, with a webhook that took 0.3 s. The pager asked after a finding ahead of its watch, reported the answer, and then believed the watch's older events, since a finding that stood and was not disputed skipped every check.

No event skips the check now. [480](480-one-order-for-a-findings-states.md) has the fix, its test and its cost. Asking only once the watch has named everything would have narrowed the race and not closed it: an answer can always overtake a stream.

Topic: Watches and the pager
