# The checker forgot the runs that a resolve lists for its group

`TestAvailability/EverySideTakesPublishes` failed once in CI: every node gave an open count of 4, where the checker wanted at least 5 and at most 4.

A resolve of one finding was signed while that was joined with another, and so listed the date of a run there. The resolve's own finding had no run yet. A conclusion later brought that run's time into it, and an observation of the same run took that time.
[By the rules](../../docs/reference/counting.md) a listed date is closed, and the checker's upper bound said so. Its lower bound let a resolve close a run's time only if its node held a run in that very finding.

It now also allows for a run of just that date in a finding that may have been joined with the resolve's. The resolve's block must still list the date. The recorded history passes, and the product is unchanged.

Topic: Tests
