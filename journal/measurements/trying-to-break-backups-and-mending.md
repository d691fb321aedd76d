# Trying to break backups and the mending of the log

A model that wrote neither tried both on real processes, on three shared cores. It found one bug, [1580](../bugs/1580-a-forget-deletes-the-last-sound-snapshot.md).

| Tried | Result |
| --- | --- |
| Three nodes under load for 45 s, with a split and a refill. Two loops of `backup` through random nodes, one of `--forget-older-than 0s` and one of `--check`. Three runs, one under `--total` with a step of 2 s. | About 1,100 snapshots, 600 forgets and 168 kills at random. All 67 checks passed. |
| After each, a last backup and forget, every disk wiped, and `restore`. | The same digest each time. In the run that had all three, a revoked and a voided claim did not count, and withheld text did not show. |
| A lab with a policy, emptied. Backups (also `--stale` and `--repair`) and a forget, before and after `found --again`. | Every run failed, nothing was forgotten, and all 22 claims came back. |
| A full disk, and then room. | The run failed, `--check` said that none had finished, and the next was sound. |
| A retraction 13 steps from its root, under `--total`, then a forget and a restore. | Whole. |
| The same with its chain's pack damaged. | The restore failed and named the retraction. Its target was not restored either. |
| A damaged pack in the newest snapshot, and then a forget. | Bug 1580. |
| A zeroed page in each of about 23 log files, on two of three nodes at once under load, four times, each with a kill 1 to 4 s later. Two runs; one also zeroed every file's first page. | Every node exported all 43,200 and 41,500 acknowledged claims, and passed `verify`. Backups meanwhile failed only when their node was killed. |

Not tried: a loss of power under the folder, a network file system, and the same claim damaged on every node.
