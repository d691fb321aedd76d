# 342. After a drop, a void let a copy of a run count

Found by a model that tested 0.2.0. Of an agent's repeats of one run, expiry kept the first and the last. Voids of those two then left the run to another agent's copy, and the count rose to 2.
[late-copies-of-a-run.md](../design/late-copies-of-a-run.md) had foreseen it, and left it.

While a finding stays, it now keeps every claim with a run (`marking.Deciders`). Any of them can become the run's first report, so nothing less is right. A finding that is reported for ever grows by each repeat, where it grew by each run.

`TestAVoidAfterExpiryDoesNotMakeACopyCount` and `TestWhatIsKeptGivesTheSameCountsAndNeverHigherOnes` cover it. The script that showed the bug prints `{'voided too high': 1}`: that is its finding's subject, with the right count.

Topic: Expiry
