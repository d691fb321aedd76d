# Counting a node or a disk only on evidence

Models that tested from outside made a lab answer as whole after it had lost every disk, and made `connected` count nodes whose claims the answer lacked. Each cause was a guess.
`manifest.Judge` now states when a disk is trusted, and `coverage/connected.go` what `connected` counts.

| Rule | Cost |
| --- | --- |
| Every lost disk is blank, however much it holds. No ephemeral or old disk ends a loss. | A lab with no sound permanent disk waits for `restore` or `found --again`. That includes a lab of one with a flipped bit, or with an outer manifest that is damaged after a kill (4216). |
| Nor do the disks of one rebooted machine (4219). | If every other machine's disk is lost, one reboot costs a `found --again`. That is one lost disk in a lab of two. A lab on one machine is spared, since nothing would show its old image anyway. |
| A `data/` in a folder that has never run is old (4212). | A node whose outer manifest is deleted counts for nothing until it has caught up. |
| A refilled node owes until it has met all. Of rebooted machines, one may. | A lower `connected` while any node is down. Reads go by `reached`. Two optional fields in a heartbeat. |
| An earlier release is told that a node which owes is untrusted, while the others are a majority. | Past that, and for a refilled node of that release, the old fault stays until the upgrade. |
| A start is a reboot unless the system shows otherwise. | On ZFS, NFS, macOS and a remounted overlay or btrfs, a restart with one of three dead stops reads. `never_rolled_back` ends that. We tried a remounted overlay, and no container engine. |
| A new node takes claims, joins and is a second copy only once two nodes that are apart list it. | With one of two hosts or zones dead, new machines bring no 201 until the dead are retired (4218). |
| A node that has lost records gives no stale read, and signs nothing. | It waits for a peer. One optional field in the manifest (4221). |
| Enrolments name their founding, and two foundings never link. | One optional field. A survivor of a lost lab needs a new key, or [a retirement](a-survivor-hands-over.md). |
| A lab of `--members` or `--authority` never founds itself. | One more command. |

## What failed

- `connected` was also taken for reach, so rekeys with one node dead stopped `retain` (3701). Hence `reached`, and a whole disk with a new key owes nothing. The key inherits the disk's epoch, so an old folder still shows.
- Dialling all retired nodes let a rehearsal reach the live lab (3705). Those of an earlier founding are not dialled.
- Doubting every start on an overlay stopped one side of an even split (3703). An unchanged mount now proves a plain restart.
- Foundings were first told apart by times of issue. That needs right clocks, and shut out sound nodes in three ways (4034, 4066, 4211). One such test is left, for permanent nodes of labs that have no number.
- We did not make every rebooted node owe: with one machine dead, `connected` would sink to 0 as the others rebooted.

## What is left

The first start after the upgrade counts as a reboot on an overlay or btrfs. `connected` is 0 if every running node was refilled while one is dead, which is true, but which `test/checker` rejects.

Topic: Repair and readiness
