# 4193. Restarts keep a right clock refused

Found by a model that tested from outside. After a fast clock was put right, a node that restarted within each `--at-least` refused publishes for good. No release had this.

**Cause.** How long a step back had stood was kept only in memory.

**Fix.** It is saved, at least ten times in each `--at-least`.

**Test.** `TestAStepBackGoesOnStandingThroughRestarts`.

Topic: Clocks
