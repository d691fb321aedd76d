# 186. A `retain` that had missed a `retain --all` reset `--at-least`

**Found by** a model that tested the operator's tools, at d75eae1. The policy kept 30 days. One side of a split was given `retain --all`, and the other `retain --claims 200`, which printed 30 days and needed no `--yes`.
After the heal the lab kept 24 hours, and 2,000 of 2,300 claims went.

**Cause.** The fix for [143](143-second-retain-reset-the-first.md) takes the flags that were not given from the policy that the signer had missed. A policy that keeps everything has none, so it took the defaults, which no dry run had seen.

**Fix.** Such a policy hands on, for each flag, whichever keeps more of the default and the last value that was given. Our first try handed on the last values alone, and failed an older test: where those keep less than the defaults,
the lab would drop more than the same commands do in order. Keeping the values as signed is wrong if the signer had also missed a longer `--at-least`.

**Test.** `TestAPolicyThatMissedTheEndOfAnotherKeepsItsValues` got 24h for 720h without the fix, which costs nothing.

Topic: Expiry
