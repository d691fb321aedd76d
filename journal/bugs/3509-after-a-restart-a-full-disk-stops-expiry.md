# 3509. After a restart a full disk stops expiry

Found by a model that tested from outside. A full lone node dropped claims only as much later as its policy was old at the last restart.

**Cause.** It took the time to be the policy's date plus its own uptime.

**Fix.** That guess is gone. [Lived time](../design/age-is-lived-time.md) is saved.

**Test.** `TestAClockThatIsOftenSlowForAMomentPutsNoDropOff`, whose node is full and restarts.

Topic: Expiry
