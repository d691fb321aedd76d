# 140. A clock that was fast for seconds expired young claims

Found by a model that tested 0.2.0.

## How it showed

A lone node's clock was a year ahead for 12 s. All its young claims went, and every publish then got 410 for good.

## Cause

A node set its horizon by the clock of that moment, dropped at once, and never took a horizon back.

## Fix

It came with [expiry by cuts](../design/expiry-by-cuts.md). A clock that leaps ahead by over 5 s is doubted for a grace, on the monotonic clock. So is any clock after a start, unless three hosts vote.
A horizon that is too young for `--at-least` goes back to none, so publishes work again once the clock is right.

The barrier between nodes was not enough by itself: a lone node has nobody to wait for.

## Tests and cost

`TestAClockThatIsAYearFastForSecondsLosesNothing` has a lone node before and after its first drop. `TestAClockThatLeapsIsBelievedOnlyAfterAGrace` and `TestAClockThatNoneCanOutvoteIsDoubtedAfterAStart` have the rules.
The script that showed the bug now keeps 500 of 500 claims.

A lab of one or two hosts drops nothing for a grace after a start. One host whose clock is fast for longer than the grace still drops by it, since it has no other.

A clock that stays fast for longer than the grace was fixed as [3266](3266-a-lone-host-that-stays-fast-drops-young-claims.md).

Topic: Clocks
