# 331. A copy with an equal `at` raises half of the findings (open)

Found by a model that tested the counts. It is [332](332-backdated-copy.md) with a tie: Bo imports Ada's file with her `at`, so the hashes decide whose id is lower. In 49 of 100
findings Bo took `job-1`, while Ada stood on `job-2`.

The claims held are again those of an honest history that must count 2, so no rule of counting mends it. Giving a tied run to the
origin with other runs would count an honest reproduction 1, whenever its agent had also imported the first report.

One fix is left to try, at signing. A node that already holds another origin's claim with that run and clock could date the copy a microsecond later.
We did not build it. It alters the `at` that the caller gave, it cannot help before the original has arrived, and a retry must still get the same id
whether or not the original came in between.
