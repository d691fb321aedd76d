# Gaps in a log

## The problem

A scan told of damage only through the next sound record of the same file. It could not say how large the damage was, what caused it or what was left in it, and damage with
no record after it was not told at all. Each caller guessed the rest. Eight bugs came of that: 3300 to 3303, 3306, 3308, and what was left of 197 and 301.

## The design

`Log.Scan` now hands its caller each *gap*: the positions between two sound records, whether the disk refused the read, whether a power cut explains it, and the claims that can be salvaged from it.

### Salvage

One checksum covers a frame of up to 64 claims, but each has its own signature.

| Option | Why, or why not |
| --- | --- |
| A checksum for each claim | A new format, and 4 bytes on a packed claim of about 80. It does nothing for stored logs. Not built. |
| Let readers take a claim from a bad frame if it verifies | A damaged size shifts the positions after it, so a read could return another claim with a good signature. Not built. |
| **Salvage in a replay, and append the claims again** | They need no position. They go through the pool, like the descendants of a lost claim. |

A CRC is linear, so one flipped bit can be found from it and put back. After that, every byte of the gap is tried as the start of a claim, and those whose signatures verify are kept.
One flipped bit now costs 0 claims of 6,000, where it cost 64. A 4 KiB sector cost 50 and 51 claims of 81 bytes in two runs, which is what lay on it.

If a drop has taken any record of the gap, a claim is kept only if its position is certain and not dropped. Otherwise salvage would undo drops. Dropped records are at most a twentieth of a log.

The gap itself is dropped with the first drop that takes a later record, or its claims would be salvaged again (4123). Until the next cut, nothing that a replay has put in the pool expires there (4122).

The node still reports a loss, since the count of what it flushed no longer matches in place. A lab of one needs `found --again` or a restore even if every claim came back.

### A tear, or damage?

After a power cut the manifest's note of what is flushed could be a second behind, and a gap beyond it counted as a tear.

| Option | Why, or why not |
| --- | --- |
| Every gap is a loss | Under load most nodes have a torn tail. A lab that lost power would have no trusted disk, and wait for its operator. |
| **Judge by shape** | Free on the live path. An unflushed write leaves a short file, or zeros up to a sector's bounds. Anything else is a loss. Built first, but flushed records that are zeroed or cut off look just like that. |
| **Flush the note before each acknowledgement** | Whatever lies beyond the note was then promised to nobody. It must be a second flush in series: one in parallel could run ahead of the log, and accuse every node. |

Both are kept, though [the note is now flushed first only where no peer makes up for it](one-flush-for-a-201.md). The shape still serves for a store that an earlier release left, and for a note that the disk refused.

A record that is all there and wrong, a gap that one flipped bit explains, the end of any file but the last, and a sector that the disk refuses are never tears.
Bytes after the last record that do not begin as a record does are still a tear, since some file systems show old data there.

A damaged end is no longer cut off. The first version therefore found the same loss at every start, which `TestAStoreKnowsWhatItHasLost` caught. The manifest now notes how far damage has been counted.

### An unreadable sector

With peers, a sector that gives EIO reads as zeros, in the log and the pool, at a start and in a rebuild. The error may pass, so nothing is thrown away for it:

- A file of the log is written anew only when the claims that the index has in it are back, and, if none lay in the damage, only once no loss is outstanding.
- A sector that a replay could not read is tried again at each start and before each drop. It is given up with the first drop that takes a later record, since that may be a copy of one beneath it.
- A sector of the pool is tried at each start, by each sweep, and for the last time before the next drop. Its file is then renamed to `.unread`.

The first version tried the log once, and the pool never. A tester lost claims to an error that lasted six seconds (4120, 4121).

With no peers the store refuses to open, and prints the commands that give up the sector. Going on unasked would turn a loose cable into a loss. Followed on btrfs, that advice left 3,949 claims of 4,000, and a store that `verify` called sound.

A reclaim passes over a damaged file, and comes back when the mender has replaced it. The log cannot tell whether a gap had a claim that is held; the ledger can.

## Costs

- An unreadable *last* sector of the newest file counts as a loss even after a clean stop, so that node catches up before it answers.
- A damaged file keeps its expired claims' room while the node has a loss outstanding, or a sector that it has yet to give up.
- Until then each start reads the whole log in the background for a sector of the log, and catches up for one of the pool. Without a policy that lasts until the disk is replaced.
- The second flush took the median 201 from 4.3-5.2 ms to 8.0-9.3, and its p99 from 27-34 ms to 35-56. CPU a claim was 153-158 µs, and is 157-162.
  That is `echomem load --nodes 8 --duration 15s --burst 1`, three runs of each in turn, on three cores and one ext4 disk of a busy machine. A slow disk's wait doubles.

Topic: The store
