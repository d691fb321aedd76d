# 115. After a restore, `enrol node --replace` was refused for good

Found by a model that tested the operator's tools.

Three founders restored the export of eight machines, and so covered 3 of 8 and were not ready. The guide says to give the other five new bundles. That command waited 15 s for a ready node, and no node could be ready until it had run.

An enrolment wants a ready node so as not to call a name free that is in use. With `--replace` it does not ask that, so it no longer waits. That also lets an operator rekey a leaked token on the small side of a split.
The command [warns](214-authority-commands-hid-a-split.md) that the node sees only part of the lab. If the node has missed a revocation of the name, [the revocation wins](215-what-escapes-a-revocation.md).

Without the fix, `TestTheMachinesOfALostLabCanBeReplaced` failed with "n0000 is still catching up (it is up to date with 1 of 3 nodes". The cost: a node that has not heard that an agent is read-only cannot keep it so.

Topic: Backups and exports
