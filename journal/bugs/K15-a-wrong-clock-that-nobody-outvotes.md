# K15. A wrong clock that nobody outvotes

Noted by a model that read the manual. With fewer than three hosts, or after an hour cut off, a wrong clock dates claims wrongly.

Such a claim no longer [expires early](../design/aging-by-the-dating-clock.md), or [hides behind a resolve](../design/dating-by-what-was-heard.md) that its node had heard.

**Still open.** A `void` of the true span misses it. Two histories leave the same disk: a lone node ran at noon with a right clock, or it ran at one o'clock, an hour slow.
A void of one o'clock must take the second claim and leave the first. The node's run before does not settle it, since that one's clock may have been the wrong one. Its case is in `test/open`.

Topic: Clocks
