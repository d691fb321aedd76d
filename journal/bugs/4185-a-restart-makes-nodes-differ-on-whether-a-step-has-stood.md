# 4185. A restart makes nodes differ on whether a step has stood

Found by a model that tested from outside. One of two hosts stayed slow for `--at-least`, and the other restarted. The slow one then took a claim that the other dropped 4 s later.

**Cause.** How long a step back had stood was kept only in memory.

**Fix.** Each claim [ages by the clock that dated it](../design/aging-by-the-dating-clock.md). Nodes record the dates that they give while any has lived to a later time than the lab's, so they need not agree on when a step has stood.

**Test.** `TestDatesAreKeptWhileAnyNodeHasLivedToALaterTime`.

Topic: Clocks
