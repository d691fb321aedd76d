# 4071. On a slow link each publish asks the time twice

Found by a model that tested from outside. With the first fix of 3554, a publish over a link of 300 ms took three times as long. No release had this.

**Cause.** No slow comparison was kept.

**Fix.** One is kept for a time that falls with its round trip: 50 s at 300 ms, and 3 s at 5 s.

**Test.** `TestASlowComparisonIsKeptButNotForLong`.

Topic: The API, clients and the page
