# 5098. A line with an early built_at was refused for good

Found by a model that tried to break this release's fixes. Its `built_at` had been 8 s ahead at the first import.

**Cause.** A line that is not held [keeps its first date](../design/an-unchanged-file-is-one-request.md#recording-the-place).

**Fix.** One whose `built_at` is after that date cannot have been stored, and is new.

**Test.** `TestWhichLinesOfAKnownFileKeepTheirDates`.

Topic: Clocks
