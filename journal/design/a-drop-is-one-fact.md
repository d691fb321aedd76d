# A drop is one durable fact

## The problem

A dropped record stays in the log until its file is worth rewriting. Only `log/dropped` kept it from coming back, and five things got round that: damage to the file (3304), a copy of the record in
the pool's files (3305), a second record in the log (3309), a failed open (3103), and a search for left-out records that ran beside a drop (4360). Each undid *part* of a drop, which is worse than undoing all: an observation
returns without its resolve, and peers take it.

How many claims had been dropped was kept apart, in the manifest. After a kill it could be too high, which hid a loss (1520), or too low, which invented one (3307).

## The design

**Two copies.** `dropped-copy` is written after each drop and before any record is reclaimed. A start and the background sweep mend either from the other.

| Option | Why, or why not |
| --- | --- |
| Make the list again from the index | The index lacks the horizon, and is gone in every rebuild. So it is only the last resort. |
| Both copies in one file | The last release could not read it, so it would have to wait for a feature level. One sector would often hold both. |
| Propose and adopt both files | A drop on a full disk would need twice the room. |
| **A second file, written afterwards** | If it would take over a quarter of the free room, the old copy is removed instead, and the reclaim writes a new one. |

The last release drops without writing the copy, so a copy counts only if the index has its serial (4124). Otherwise the list is made again from the index (4125), and the node has its horizon back at the next cut.
With no index, the copy counts unless the manifest knows of a later drop. Failing that the store refuses to open, and says how to refill it. Going on would give wrong counts on every node.

**The count is in the list,** as a last span of no length, which the last release passes over. So it changes in the same rename as the records, and needs no feature level. The manifest is flushed before the
proposal, so every dropped record lies before the position that it notes. A rebuild then finds exactly as many claims there as were noted, or fewer if some are lost. A list from an earlier release gets its count at the first start.

**The pool.** A compaction needs room for the pool's live blocks. Where there is none, the pool's own log lists its dead records as dropped, before the main log hears of the drop.
Owing the compaction for later was the obvious fix, but a restart before the disk has room would still undo the drop.

**Strays.** A replay leaves a record out of the index if it lacks an ancestor or is there twice. The manifest keeps one span for each file that has such records. Before each drop those spans are read,
and every stray whose claim is held elsewhere in the log goes with the drop. A store that has none reads nothing. An exact list was turned down, since one lost root can strand millions.

## Costs

- Each drop that takes claims has two more flushes, and the list takes twice the room.
- A store that an earlier release marked as damaged reads its whole log once, before its first drop. One with stranded records rereads their files before each.
- A node whose only list is damaged must be refilled if it has no sound index, or has records that are left out of it.

## What is left

A stray whose claim an earlier release has already dropped [is told apart](../bugs/3309b-a-stray-of-the-last-releases-drop-comes-back.md) only in a store that has lost nothing.

Topic: The store
