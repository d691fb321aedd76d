# 1301. A restart hides a full disk until the next publish (open)

Found by a model that filled three disks, restarted two nodes and set a policy. `retain` named one full node, did not imply `--now`, and the lab gave 507 for as long as it was watched.
Beside a full node of 1a5a7f9, which cut alone, two nodes of three refused reads. `retain --now` is the remedy, and `retain` says so if it knows of any full node.

**Cause.** That a node has refused a publish is kept in memory alone, and [an idle node is full only under 64 KiB](a-drop-is-final.md).

**Rejected.** Measuring at each start. Idle nodes that had refused nothing would again pass for full, and a mistaken policy would lose its grace. The present error loses no claim.

**What would fix it.** A note of the refusal on disk.
