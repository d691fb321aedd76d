# 4156. After an upgrade every backup fails

Found by a model that tested from outside. After a plain upgrade of a lab with a policy, every run into the existing folder fails, and no forget frees
anything.

**Steps:** three nodes of de97a1f under a policy. Back up. A drop passes. Upgrade each node, and the tool. Back up three times, and forget.

**Right:** the runs exit 0, since nothing was lost.

**Promise:** a run fails "if the lab has lost claims"; a forget deletes what is not needed. The notes on upgrading name no such step.

**Cause:** a snapshot of de97a1f has no bookmark, so provenBy is false. The claims that expired since are Lacking, and run.bookmark then records none
either, for good.

**Not fixed.** We built a proof for nodes that place no bookmark: [a store that is still open](../design/lost-or-expired.md) has lost nothing. It ended 4063, but an upgrade restarts the node, and a snapshot of de97a1f names no opening.
Take two histories: in one the claims expired, and in the other every node went back to an image from before them, and the horizon then passed. de97a1f records nothing in the snapshot or the store that tells them apart, and believing the second is 3200.
We also weighed three other proofs, and built none. That the node has the snapshot's young claims fails for an image from before a backdated import. Its record of arrivals gives the claims accepted by then, but the snapshot does not say how many had been dropped.
A bookmark for the old program's runs would help only if one came after the node's upgrade.
The way out is one run with `--assume-expired`, which the error and the notes on upgrading name.

What was left of it needed a release or a lab below feature level 4, and ended with [the floor](../design/the-floor.md).

Topic: Backups and exports
