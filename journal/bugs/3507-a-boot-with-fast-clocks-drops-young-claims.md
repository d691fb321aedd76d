# 3507. A boot with fast clocks drops young claims

Found by a model that tested from outside. All nodes restarted, two of three with clocks 36 hours fast. None was left of 100 claims that had got 201 a minute before, under `--at-least 24h`.

**Cause.** A node doubted its clock only after a step that the same process had seen, or with under three hosts.

**Fix.** No node leads a drop by a time that the lab has not lived through. [Lived time](../design/age-is-lived-time.md) has the rule and its cost.

**Test.** `TestAClockThatLeapsIsBelievedOnlyAfterAtLeast` and `TestNoStepsOrRestartsDropAYoungClaim`.

Topic: Clocks
