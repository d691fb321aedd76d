# 5033. Forty imports of one folder stalled the pager

Found by a model that tested from outside. After forty agents had imported the same 2,000 logs, the next page took 85 s. No release had this.

**Cause.** An import's claims share a clock, so each may have come late. For each, the watch worked out who shares runs with whom from all of the finding's copies, which is quadratic.

**Fix.** The evaluation of roots already notes what each claim changes, so as to answer for the past. The watch now reads that note, and nothing works out who shares with whom.

**Test.** `TestWhatACopyAffectsCostsNoMoreAmongManyCopies`.

Topic: Watches and the pager
