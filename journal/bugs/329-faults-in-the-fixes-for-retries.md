# 329. Three faults in the fixes for retries

**Found by** a model that read those fixes and tried to break them. None of the three mends costs anything that matters.

| How it showed | Cause | Fix | Test, and what it got without the fix |
| --- | --- | --- | --- |
| A policy was loosened from a machine whose clock was a day fast. Until then, every claim that had to follow another got 410. | [328](328-retry-after-a-looser-policy.md) took the signer's clock for the time before which claims may be gone. | That time is also no later than now less the earlier policy's `--at-least`. | `TestALooseningFromTheFutureMakesNoNewClaimOld`, which was written with the fix. The tester's case failed before it. |
| A batch had two resolves of one finding with one time. Its retry made a third. | [326](326-retry-of-a-resolve-after-a-refill.md) took the parent of any resolve with that time. | The body must be the same too. | `TestARetryOfTwoResolvesWithOneTimeIsThoseTwo`: 5 claims for 4. |
| A clock that was over 10 minutes fast was put right, and the retry of a stored claim got 422. | The time was refused before [324](324-retry-on-a-wrong-clock.md) could try the correction. | A default time is judged after that. | `TestARetryIsTakenOnceAClockThatWasFarAheadIsPutRight`: a 422. |

Topic: Clocks
