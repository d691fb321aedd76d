# 3102. The heal after a restart feeds itself

Found by a model that tested from outside. After two fifths of a lab restart, the heal feeds itself: a minute later, under a load that took three
quarters of the cores, they are full, and nodes that stayed up refuse reads.

**Steps:** 100 nodes on four cores take a steady load, set so that the cores are about 76% busy. Forty are killed, and started 15 s later. What they
have missed is about two seconds of work for those cores. Watch from 30 s to 60 s after that.

**Right:** the lab again stores what it is offered, and no node that stayed up refuses reads.

**Promise:** "Killing, pausing, cutting off or restarting a node may cost time" (docs/guarantees.md), and "Being cut off, one frozen peer and the
healing of a split cause no refusal" (docs/reference/api.md). It is the cause of README's bug 2060.

**Cause:** internal/mesh/repair. While any peer is healing, rivals.go (isBacklog) takes 64 missing claims for a backlog, on ready nodes too, and live
claims that are on their way are that many. intake.go (ingest) keeps them off the trees, so each tree link has a gap and each neighbour pulls in turn.
A pull that takes a second is not routine (isRoutine), so it renews the heal. In the end most live claims travel by comparison, at several times the
cost. isThrough guards against this only after a split. CONTROL=1 restarts nothing.

**Not fixed yet.** We had a peer [say which claims are live](../design/telling-live-claims-from-a-backlog.md), so that those left no gap and started no search. Nodes still refused reads, and it was not kept.
An earlier draft ended nearly all the refusals, but a split's heal then received up to 13.7 blocks for each that it gained, and six tests failed. Two narrower rules lost the gain: only after four
backlogs, or only for claims under 5 s old.

On cores of their own, neither that rule nor the draft made the case hold. Traces then showed [two more loops](../design/what-keeps-a-heal-going.md): pulls that are put off and begin again, and tree links
that give up on late claims. Six further rules were tried, and none was kept. That entry says what is left to try.

Its case is `test/open/long/3102-the-heal-after-a-restart-feeds-itself.py`.

**Later.** The loop is [broken](../design/live-work-comes-first.md): nodes pull a third to a thirtieth as much after two fifths return. Some reads are still refused, so the case stays.

Topic: The mesh
