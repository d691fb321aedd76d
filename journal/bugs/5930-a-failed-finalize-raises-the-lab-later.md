# 5930. A `finalize` that fails raises the lab later

Found by a model that tested from outside. As in [5171](5171-finalize-misses-a-node-whose-system-disk-is-full.md), a node went back to de97a1f while the disk of its records was full. `upgrade finalize` through that very node got 507. Once the disk had room, the lab was at level 4 and the node stopped.

**Cause.** The old node's own roster still gave it level 4, and it drops its peers' word that it has gone back. So the command signed the record, which the node kept in memory.

**Fix.** A status says which level the node's release knows, in `known_level`. The command takes a node that does not say for one of level 3, whatever the roster has.

**Test.** `TestTheNodeThatIsAskedHoldsTheLabBackIfItRunsAnOlderReleaseThanItAnnounced`.

The tester also saw, once, a `finalize` through another node succeed within a second of the old node's return. That is 5171's limit: such a node is missed until a peer has reported it.

Topic: Running a lab
