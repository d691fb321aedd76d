# The checker forgot the runs that a resolve lists for its group

`TestAvailability/EverySideTakesPublishes` failed once in CI: every node gave an open count of 4, where the checker wanted at least 5 and at most 4.

A resolve of one finding was signed while that was joined with another, and so listed the date of a run there. The resolve's own finding had no run yet. A conclusion later brought that run's time into it, and an observation of the same run took that time.
[By the rules](../../docs/reference/counting.md) a listed date is closed, and the checker's upper bound said so. Its lower bound let a resolve close a run's time only if its node held a run in that very finding.

It now also allows for a run of just that time in a finding that may have been joined with the resolve's. The resolve's block must still list the date. The recorded history passes, and the product is unchanged.

A model that did not write the change reviewed it. On two real nodes, 0.6.0 and this build both leave such an observation closed, and both count it as open with no join, or with another run.
The review found two nearby histories in which the bounds still crossed, and mended them: the group has a conclusion whose run began in a finding outside it, or a run of older code that is dated after the fix. Both programs close those too.

`TestAResolveClosesTheRunsThatItListsForItsGroup` in `test/checker` has all three, which fail without the change. It also shows that a closed count is refused with no join, with an unlisted date, or with a run that the group never had.

Topic: Tests
