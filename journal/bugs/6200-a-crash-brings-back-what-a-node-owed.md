# 6200. A crash brought back what a node had owed

Found by CI, at 7c23a653: `TestTwoMachinesThatAreRolledBackTogether` waited a minute for an answer at 3/5, where an earlier run of that commit had passed.
Five new nodes had all said `connected` 5, and were killed within 60 ms. Four came back, and said 2.

**Cause.** A new or refilled disk owes until it has been in sync with every other node. That ended in memory at once, and reached the manifest up to half a second later.
A node that was killed in between owed again, until the one that was away returned. No answer was wrong, but `connected` was lower than it need be.
The failed lab's disks were gone, so that this was its cause is read from the code, from the logs' times, and from the simulation below.

**Fix.** The debt ends once the disk has a record of that, as an admission does, and the record is written at once. A disk that is too full for it holds nothing up.
The test could have waited for the record instead, but it sees only what the API shows, and many others kill a lab that has just become whole.

**Test.** `TestANodeThatHasBeenCountedOwesNothingAfterACrash` kills a node in the millisecond in which it is counted. Without the fix it stays at 3 connected of 4, on both seeds tried.

**Cost.** A refilled or rebooted node is counted up to one flush later.

Topic: The mesh
