# 11802b. A pager that is moved to the small side of a split pages again a bug that had fallen by its `--if`

A model found this on real processes. It is open. [Its case](../../test/open/11802b-a-moved-pager-undoes-a-fall-by-its-condition.py) is expected to fail.

Eleven nodes split six to five, and both sides answer. On the larger side a paged bug loses the verdict that the pager's --if asks for, and the pager reports its fall.
It is then moved to a node of the smaller side, and pages the bug again, though nobody has seen it since. After the heal it reports the fall again.

**Right:** one rise and one fall.

**Promise:** (cutting nodes off causes no wrong answer), and to

**Cause:** internal/tools/notify/rule.go:rise holds a rise back only if the fall had a later version of the finding itself. A fall by --if, or by a link, leaves that version as it was.
With CONTROL there is no split.

Topic: Watches and the pager
