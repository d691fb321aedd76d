# K13. A lab that is not finalized keeps old counts

Found by a model that read the journal and the manual at de97a1f. Until `upgrade finalize` every node counts as the last release did, faults included.

**Still open.** Nodes of two releases must agree, and the older cannot learn the newer rules. Its case is in `test/open`.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: Counting
