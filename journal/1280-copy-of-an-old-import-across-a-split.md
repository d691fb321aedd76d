# 1280. A copy counts again if the old program's import has not arrived (open)

Found by the model that fixed [1200](1200-excerpts-of-a-recovering-process.md), as the price of that fix. 1a5a7f9 imports a list of leaks, or a report that does not show its process's end. This version imports a copy on a node that lacks that claim, and the count is 2.

**Cause.** The import sees no claim under the report's run, so it takes the process's. A new run counts, whatever its `report`.

**Why we chose it.** The other form counts two excerpts twice in every split, for good. This needs an agent with the old program, and ends when the last is upgraded.

**What would fix it.** A mark on a claim which says that its run and its report name one act, so that it is a copy if either is used. The import's read would go too. Below level 3 no claim could bear the mark.
