# 4653. A backup during a split ends the wait for claims that it lacks

Found by a model that tried to break the fix of [K7](K7-a-backdated-claim-misses-every-backup.md). Ten backdated claims of a node that was cut off for a run, or lost its disk, expired with no backup having them.

**Cause.** The fix goes by the time at which a run ended, and by the signing node's own record of when it published.

**Still open.** Left to try: have the run's node record the head that it saved, and itself name the doomed claims that it has accepted since. That would also cover a claim that is published during a run, and one whose node is dead.
