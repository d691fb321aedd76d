# 4185. A restart makes nodes differ on whether a step has stood

Found by a model that tested from outside. One of two hosts stayed slow for `--at-least`, and the other restarted. The slow one then took a claim that the other dropped 4 s later.

**Cause.** How long a step back had stood was kept only in memory.

**Fix.** It is saved. A peer that was down for long still differs by that time.

**Test.** `TestAStepBackGoesOnStandingThroughRestarts`.
