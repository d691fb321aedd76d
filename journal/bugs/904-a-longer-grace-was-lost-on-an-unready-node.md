# 904. A longer grace did not hold on a node that was not ready

Found by a model that read the fix for [870](870-a-longer-grace-deleted-the-undo.md).

**How it showed.** After a forced drop, `retain --grace 24h` succeeded. The followers then restarted while cut off, or heard it while cut off, and deleted when the first grace ended. The undo left 23,000 claims of 90,000.

**Cause.** The wait was lengthened in memory, as a node began a task under the new policy. A restart forgot that, and a node that is neither ready nor full begins no task.

**Fix.** Nothing is lengthened. Whenever the store asks whether it may delete, it adds what the grace has grown by since the drop ([908](908-a-late-drop-was-timed-by-the-wrong-grace.md)). It is told that grace together with whether the drop stands, and deletes nothing before it is told.

**What was weighed.** Letting a shorter grace shorten the wait too would be simpler still. But a policy with a grace of ten minutes could then delete at once.

**Test.** `TestALongerGraceLengthensOnlyAWaitThatIsUnderWay`, which now restarts the store and asks for a reclaim, and fails without the addition. Both forms of the first case then ended with 90,000 claims, as did that of 870.

**Cost.** The longer grace counts from the drop, and not from the later policy. No format changed.

Topic: Expiry
