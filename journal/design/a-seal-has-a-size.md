# A seal's size is recorded, and btrfs names its mounting (bugs 7114, 7110, 3454, 7111)

## A copy over a crashed node

`cp -a` keeps a file's birth and content, so the node reserves 16 KiB past the end of its lock file, which the copy's truncation frees. A start took any lock file of 16 KiB or more for sealed.
With clusters of 16 KiB every file is that large, so the copy was trusted, and a 201 became a 404.

| Option | Outcome |
| --- | --- |
| A larger seal | Not built. Clusters and XFS's `allocsize` go up to 1 GiB. |
| Ask for the file's extents | Not built. tmpfs has no such call. |
| The file's time of change | A new owner changes it too, as systemd gives at a start. |
| **Measure the file bare, reserve room beyond that, and keep the new size in the manifest** | Chosen. The next start wants that very size. |

If the file does not grow, the node records no seal. A size that changes for another reason counts as a reboot, which errs towards waiting.
The first start after a crash of 0.5.0 has no size to compare. A start that died between sealing again and saving its judgement forgot a broken seal, until [11000](../bugs/11000-a-failed-flush-passes-for-a-reboot.md).

## btrfs

The node went by the mount's unique id, and systemd gives each start of the unit mounts of its own. So each restart was a reboot, and with one node of three dead, reads stopped.
Like ext4 and XFS, btrfs makes a folder in sysfs as it mounts a disk, named by its UUID. That folder's number now names the mounting. A snapshot keeps its files' births, but has another `f_fsid`, which was already part of the name.

## Moving a node

The guide copied the folder and deleted the old one afterwards, so the old machine could boot in between. Peers cannot tell two processes with one key apart while one is cut off.
`move_node` renames the key before the copy starts, and the new machine gets it last. At no step can two folders start. A folder that is copied by hand still can, and the manual says so.

Both `move_node` and `install_node` unpack inside the node's folder, since that may be a mounted disk, which no rename can replace.

Topic: The store
