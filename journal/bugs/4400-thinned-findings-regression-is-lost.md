# 4400. A pager lost a thinned finding's regression

Found by a model that reviewed the fix for a missed page. A fall, a rise and a fall in the gap came out as one fall.

A first fix for [3761](3761-replay-makes-up-a-fall.md) took only the present state from a replay. Thinning makes up no rise and no resolve, so those are believed. See [the design](../design/a-watch-keeps-its-place.md).

Shown by `TestThinningMakesUpNoFallAndHidesNoRegression`.

Topic: Watches and the pager
