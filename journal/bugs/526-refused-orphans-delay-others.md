# 526. One agent's refused orphans made other agents' publishes wait 2 s

Found by a model that tested the guards. The only peer's pool had no room for one agent's pending claims. 171 of another agent's 400 publishes then took over 1.5 s, though the peer had confirmed them at once.

Single claims that come together share one write and one wait for second copies. The wait ended only when all had one.

They still share the write. A claim that turns out to be pending now leaves the group, and its own caller waits for its copy. Waking each caller as its claim is confirmed would also have done, but would have put a signal for each claim on the main path. Only pending claims can be refused one by one.

`TestAPendingClaimWithNoSecondCopyHoldsUpNoOther` printed "accepted claims waited for the second copy of a pending one" without the fix. In the reported case none of 400 is now slow. A single pending claim pays for a second round of flushes when it comes with accepted ones.

Topic: The mesh
