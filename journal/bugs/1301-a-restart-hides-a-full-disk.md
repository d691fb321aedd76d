# 1301. A restart hid a full disk until the next publish

Found by a model that filled three disks, restarted two nodes and set a policy. `retain` named one full node, did not imply `--now`, and the lab gave 507 for as long as it was watched.
Beside a full node of 1a5a7f9, which cut alone, two nodes of three refused reads.

**Cause.** That a node had refused a publish was kept in memory alone, and [an idle node is full only under 64 KiB](../design/a-drop-is-final.md).

**Fix.** An empty file, `data/crowded`, exists while the node is full. A start that finds it measures the room. `TestAStoreIsFullAfterARestartOnlyIfItWasBefore` failed before.

**Rejected.** Measuring at each start: idle nodes that had refused nothing would again pass for full, and a mistaken policy would lose its grace. A field in `flushed`: 1a5a7f9 gives its further bytes another meaning.

Topic: The store
