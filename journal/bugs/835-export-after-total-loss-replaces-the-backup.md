# 835. After every disk was lost, `export` could still replace the backup

Found by a model that tested the operator's tools.

**How it showed.** Three nodes stopped cleanly and lost `data/`. An export then succeeded, and left 0 of the backup's 500 claims. It took a policy and one new claim, or one machine that returned late while agents published.

**Cause.** The node stops counting its loss. Any horizon clears the count, even one that the emptied lab has made anew. And until the node is first ready, it takes each new claim from a peer for a lost one.

**Fix.** The comparison of [199](199-unflushed-node-exports-nothing.md) keeps the backup in both forms, for `export FILE` and the guide's `archive`. `TestNodesThatKnowOfNoLossDoNotReplaceABackup` shows that.

**What was left.** The cause. An export to a pipe or a new name succeeds without the lost claims, so a script must ask `covers` before it deletes an older file.
We tried no stricter count, for lack of time. By reading, it would refuse for good on a wiped node whose lost claims have expired, or never had a second copy.

**Closed** by deleting the count: [a lab of empty disks answers nothing](../design/founding-a-lab.md) until it is restored or founded again.

Topic: Backups and exports
