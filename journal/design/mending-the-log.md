# Mending the log

## The problem

One bad page of the log stopped the store and rebuilt its whole index (bug 1031): 4 to 14 s at 1.2 million claims, and by
estimate 10 to 35 minutes at 200 million. [The first design](log-and-recovery.md) turned down patching because only a table
sorted by id knows a record's id. But an id begins with its clock, and a claim's row has that clock, so each id costs one seek.

## The design

A failed read, the packer, a reclaim or a start names a file. The mender reads each claim that the index puts there, finds
the ids of those that fail, and asks peers for them. A block counts only if it hashes to a wanted id and its signature is
good. It gets its old position and stamp, and is read from memory at once. Then the file is written anew, from what is left
and those patches, and replaces the old one as after a drop. The new file is refused unless it has every position of the index.

These options were weighed by argument. Only the last of each table was built.

| Writing back | Why, or why not |
| --- | --- |
| Over the bad bytes | Needs no room. But a frame packed again has another size, a compressed file cannot be patched, and a bad sector may stay bad. |
| A small file of patches | Little to write. But every scan would have to merge it, and 1a5a7f9 would not see it. |
| The whole file again | One way for every kind of file and of harm, with no new format or step in a crash. It needs room for one file, and takes the reserve if that is enough. Until there is room, memory answers. |

| Fetching | Why, or why not |
| --- | --- |
| Fetch, on a repair link | 1a5a7f9 answers it. But a peer that lacks the claims shuns the asker, and it breaks any pull from that peer. |
| Get, on a tree link | Only neighbours can be asked, and a node with a full disk is in no tree. |
| Get, on a visit | Any peer, partial answers, and any feature level. Among 1a5a7f9 nodes alone, the store rebuilds as before. |

**Reads wait.** A refusal alone would break an export, a watch, a pull or a drop for damage that is gone in 200 ms. So the
log's reader waits, until 3 s after the damage was found. Later reads get 503 `mending` at once, so that they cannot pile up.

**No copy.** While any file is in doubt, the node's answers to a Confirm say that it is leaving. Peers already count such an
answer for nothing, in a publish and in a drain. A pull that needs a lost claim is broken off, and so earns no watermark.

**A start** used to take a missing or short file for a sign of another log's index. It now reads all of such a file. One wrong
stamp still means a rebuild, as does the loss of most claims. A file whose header or trailer gives EIO is read as zeros, and is
never written to or reclaimed, since the error may pass. The last file had to be readable, since it may have claims that no index knows; [that changed later](gaps-in-a-log.md).

**Giving up** is the old rebuild and loss report: at once in a lab of one, 5 s after a peer answers without the claims, and
after 10 minutes if none answers. In a split, waiting is better: a rebuilt node would answer nothing until the heal.

## Figures

Three processes on four cores of a busy machine, on tmpfs, with 1.2 million claims, under `echomem load` at 1,333 a second.
4 KiB of an old file of 3.5 MB were zeroed, an export was begun, and a read was tried every 50 ms. Every count was right in each run.
The runs were not alternated, and the last two old ones shared the machine with builds.

| | Reads refused for | The export | Mended in |
| --- | --- | --- | --- |
| Before, three runs | 3.3, 13.8, 11.7 s | Broken | |
| After, three runs (22 to 54 claims) | None | Goes on | 160, 183, 166 ms |
| After, the file emptied (11,120 claims) | None | Goes on | 1.4 s |

The time follows the file's size: a page in files of 16 and 21 MB took 2.2 and 1.7 s. At the largest, 64 MiB, expect a few refusals.

## What was wrong at first, and what is left

- A scan tells of damage with the next record. At the end of a run of survivors there is none, so a reclaim would have passed over it in silence.
- A lost packed file may stand for several segments. It comes back as one file for each.
- Damage beyond the index's last checkpoint, met by a start, has no ids. It is a loss as before, with no rebuild.
- Before level 3, a compressed file comes back plain.
- Known damage is forgotten at a restart, until something reads it again. So `verify` reports it, but not what has been mended.

Topic: The store
