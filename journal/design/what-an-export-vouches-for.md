# An export says what it vouches for

## The problem

An export was to fail if the lab had lost a claim that got a 201. For that each node listed its last 4,096 such claims beside its store, and gossiped those that it missed after a wipe ([K6](../bugs/K6-an-export-after-two-disks-are-lost.md)).
The promise could not be kept. If both machines go whole, no byte is left that knows of the claim (K6b), and a power cut took the list ([6023](../bugs/6023-a-power-cut-takes-the-list-of-stored-claims.md)).
The list also refused sound exports, whenever word that a claim was given up or had expired missed a node ([6024](../bugs/6024-exports-fail-if-the-upgraded-node-was-down-for-the-restore.md), [6052](../bugs/6052-the-noted-claim-that-was-given-up-stops-exports.md), [6053](../bugs/6053-the-noted-claim-that-expired-passes-for-lost.md)).

A machine that survived a lost lab had a guess of the same kind. It [handed over by itself](a-survivor-hands-over.md) if it had been cut off for 15 s and met a founder at an address that it knew. With new addresses it never did (4210b), and a live node in a split could take a rehearsal for its lab.

## Options

| For an export | Verdict |
| --- | --- |
| Flush the list before each 201 | Built once. With flushes of 50 ms, a publish went from 105 ms to 157 ms. It does nothing for K6b. |
| Fail after any two refills | A lab of 800 machines would soon give no export. |
| Go by each node's `RefilledAt`, which it had already | A reboot sets that too, so the warning would name the whole lab. |
| **Record each refill that followed no drain, and say so** | Chosen. |

| For a survivor | Verdict |
| --- | --- |
| Have the new lab dial it | Built once. A rehearsal ended a live node's key, in two runs of two. |
| `export --stale` on it, and `restore` | It works, but must start the node, and leaves out its pending claims. |
| **`echomem salvage FOLDER`** | Chosen. The operator knows which lab is the real one, and no node has to. |

## The design

A node notes in both manifests when it was trusted again after a loss, unless the disk before had been drained. Its health report carries that time, so it travels with the watermark that makes the node count as connected.
At first the report was made a moment after that heartbeat, and one export in about 40 left out a refilled node. We blamed pulls, which bring watermarks and no reports, and had them carry recent refills.
The simulation showed otherwise. In a lab of six, a node counted a refilled peer that it knew nothing of on 55 seeds of 60. With the report made as the heartbeat is, it did so on none, with or without the change to pulls, which was taken out.
The header has those times, and the coverage of the reply that brought the blocks. A node that has lost claims and met no sound disk still refuses, and no file is replaced by one that lacks its claims.

`salvage` opens the store on an overlay, as `verify` does, asks which claims the lab lacks, and imports those. They arrive as a returning node's would, so reads go on and no operator's token is needed.
Only claims from before the horizon take a restore's hold, since no returning node could bring those. It ends no wait for a restore: a survivor may have been down for a week.

## Cost

- An export to a new name now exits 0 after a loss that the list would have caught. It warns, and `backup` still proves a loss of any claim that it has saved.
- The warning stays for good, since nothing can show that a refill lost nothing.
- A node that is silent since the exporting node's start is not named, but it is missing from `connected`. A node whose whole folder is replaced after a drain is named all the same.
- About 430 lines go, with a look-up and a write on each publish.

Topic: Running a lab
