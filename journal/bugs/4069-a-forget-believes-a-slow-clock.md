# 4069. A forget believes a slow clock over the lab's

Found by a model that tested from outside. Snapshots that were seconds old, but dated 60 days back, were deleted.

One must now be old by its lab's clock too, and a forget says when that holds it back. The test is `TestAWrongClockNeitherStopsNorHurriesForgetting`.

Topic: Clocks
