# 302: A node on a recent snapshot made a majority

**Found by** a model that checked histories. A crashed, and its `data/` was put back from 20 s before. With C, which had been down, it was ready at once, and
gave 404 for 200 of its own 200 201s. Epochs rise once a minute, so nothing told the snapshot from the disk.

**Fix.** The [receipt](301-a-store-knows-what-it-has-lost.md) lies outside `data/`, and is exact. A lead said that an image of the whole folder, of any age, is trusted beside a
peer that missed its later epochs, and that was true too. So the receipt also holds its own file's time of birth, which no `cp`, `tar` or `rsync` can
carry over. The first version missed a copy that was written over the existing files, so each start now makes the file anew. A folder that is a copy counts as old until it has caught up. The time of the last change was rejected for this, since `chown -R` moves it.

**Test.** `TestARecentLossMakesNoMajority`, with a snapshot of the store, one of the folder, and an earlier run's folder written over it. Without the fix the node answered at 2 of 3, with 1 claim of 21.

**Cost.** A folder that is moved to another volume needs a majority of the other nodes once. If all are moved together, all must come back.

## An image of the whole file system

That keeps times of birth, and rolls the receipt back with the rest. Of three nodes C was down, A was imaged and gave 20 201s, and B went down. A, rolled back, and C were ready at 2 of 3, and gave 404 for all 20.

We had called this impossible to fix, since A and C hold just what they would after a power cut at the moment of the image. That is true, but it shows only that the two must be treated alike. So a power cut now costs more.

| Option | Catches | Costs |
| --- | --- | --- |
| Distrust every start after a crash | Images of a running node, and not those of a stopped one | With one node of three down, a `kill -9` of a second stops all reads. After a power cut all 800 machines must return. |
| Distrust a disk that has been unmounted | Any number of images | A `kill -9` costs nothing. After a power cut all 800 must still return. |
| Trust it if a peer has run ever since the node stopped | Most | Nothing in the usual reboot. But that peer may have been cut off meanwhile: see [513](513-moving-a-node-with-one-dead.md). |
| **Count the disks that have been unmounted as one fewer** | One image at a time, as a 201 survives the loss of one disk | A start needs one node more than a majority. |

Only the last was built. A disk that has been unmounted is *unproven* until its node has been level with the lab. Its watermark covers nothing, a ready peer is not enough to admit it, and all unproven disks together count as one fewer than they are.
So any majority is still one after an old disk is taken out of it. Unlike a disk that is known to be old, it does not ask every node for its pending claims, which after a power cut would be 800 times 799 links.
Nor does it raise its epoch as it stops, which would hide its age from the peers that know better.

A file system cannot be swapped while it is mounted, so `mesh.state` notes the *mounting*: the kernel's boot id, the file system's id and device, and the inode of the folder that ext4 and XFS make in sysfs at each mount.
The mount id of `statx` looked simpler, but it differs in each mount namespace, so every restart in a container or a sandboxed unit would have raised a doubt.

**Tests.** Without the fix, `TestARolledBackFileSystemMakesNoMajority` printed "n0002 answers after 1.7ms, at {State:ready ... Claims:0 ... Connected:2 Roster:3}". It also holds that a crash alone raises no doubt.
In the simulation, `TestAnImageThatNobodyCanTellMakesNoMajority` has the peer restart or run on, and `TestAPowerCutNeedsAMajorityAndOneMore` holds the figures below.

**Cost.**

| Nodes in the lab | 1 | 2 | 3 | 4 | 5 | 20 | 800 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Needed after a power cut, before | 1 | 2 | 2 | 3 | 3 | 11 | 401 |
| Now | 1 | 2 | 3 | 4 | 4 | 12 | 402 |

So with one machine of three dead, rebooting a second stops all reads until the dead one returns or is retired. A machine that reboots on one side of an even split refuses reads until the heal.
Heartbeats have a new field, which is sent only while some disk is unproven, and `mesh.state` has two.

## Several nodes on one machine

Found by a model that read this fix. One image of a machine rolls back all of its nodes, and a majority allowed for one old disk. It now leaves out all the unproven disks of the host that has most.
With that switched off, `TestAnImageOfOneMachineWithTwoNodesMakesNoMajority` fails. Nothing changes where each node has its own host. Elsewhere a start after a power cut needs a majority
beside its fullest machine, so a lab on one or two machines needs all of its nodes.

To allow for any number of images, all 800 machines would have to return after a power cut, and one that did not would stop every read until it was retired. We weighed that again, and left it.

**What is left.** Each of these also needs every peer that saw a later epoch to be away:

- Two or more machines that are rolled back together. No node can tell that: see [old-views-that-look-the-same.md](../design/old-views-that-look-the-same.md).
- A rollback that the kernel does not see as a new mount: `zfs rollback`, a copy from the same run that is written over the existing files, or on a file system other than ext4 and XFS an image that is put back within one boot.
- An image from an earlier release, which noted no mounting. Doubting those would make every upgrade need one more node.

## Since then

A start on ZFS counts as a reboot. Each epoch has a new manifest file, so a copy that is written over the folder shows unless it is from the minute before a crash. Test: `TestACopyFromTheLastRunShowsThoughItIsWrittenOverTheFolder`. See [the design](../design/counting-only-on-evidence.md).

## A copy that is written over a crashed node's files

Each start now reserves 16 KiB past the end of the folder's lock file, and the manifest says so. A copy over the folder truncates that file, which frees the room. A start that follows a crash and finds it gone counts as a reboot.
The first form went by the key file's time of change, and failed in two ways: [4610](4610-a-chown-counts-as-a-reboot.md).

Test: `TestACopyFromTheLastRunShowsThoughItIsWrittenOverTheFolder`, after a crash. **Cost:** so does a start after a crashed node's lock file was deleted. The manifest has one more optional field.
A copy that writes into the existing files and leaves that one alone, as `rsync --inplace` does, still shows nothing. Nor does any on a file system that reserves no room.

## Several machines: two attempts

Twenty simulated nodes lost power, and 19 came back.

| Rule | Ready after two minutes | `connected` |
| --- | --- | --- |
| One rebooted machine may be an image, as now | 19 | 18 |
| Each is left out of `connected` until it has met all | 19 | 0 |
| None counts towards a majority | 0 | |

The second rule still answers without the claims, and makes `connected` say nothing for as long as one machine is dead. The third stops the lab. Neither was kept.

No system can tell its two histories apart, so it is now a limit in [the guarantees](../../docs/guarantees.md#no-answer-from-an-old-view).

Topic: The mesh
