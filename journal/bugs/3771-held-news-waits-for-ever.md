# 3771. A pager that was restarted held back news for ever

Found by a model that tested from outside. With a node dead, a moved pager did not report a fall.

News that seemed old waited for the whole lab. A first bound on that began again with each run. It waits at most 15 minutes, from a time that is in the file. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestAVersionDelaysNewsAndNeverCancelsIt`.

Topic: Watches and the pager
