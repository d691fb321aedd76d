# One manifest

## The problem

A node kept what it knew of its disk in ten small files, in seven encodings. The store judged some and the mesh the rest, so a doubt had to be handed from one to the
other in a commit of our own making (`Doubt`, `DoubtRecorded`). Most were replaced by a rename, which a full disk refuses.

Two of them, and every stream's event id, held a claim's number. A rebuild of the index gave no numbers to dropped claims, and so changed it. Three mechanisms found the
node's own position again, one by searching 65,536 claims for a stamp, and bugs 511, 512, 651 and 865 came from them. Streams simply got 410. This release changes the
index's format, so every node with a policy would have gone that way.

## Positions

| Option | Verdict |
| --- | --- |
| An offset in the log, and an id for each history, as PostgreSQL's timelines have | The plan. But an offset alone misses a file lost from the middle, so the count has to stay. And the event ids that 0.3.0 gave out have no offset. |
| Keep the set of surviving numbers, and rebuild with the gaps | Keeps every number, but each column of the index would have to skip. Not built. |
| **Start a rebuild at the number of dropped claims** | Chosen. The index could already start anywhere, for tests of great sizes. |

Every claim after the last dropped one then keeps its number. Those are just the positions from which a stream may resume, since one that has missed a dropped claim gets
410 anyway. So event ids need no translation, not even 0.3.0's, whose `flushed` has the count. A record's stamp already tells one history from another.

The first draft overlooked that this makes two answers wrong. A list's cursor, and a watch in the middle of a scan, also hold the number of an *old* claim, which does move.
They used to be refused with the rest. They now carry the number at which their index began, and are refused if that differs.

Two cases still start afresh with 410: such a watch, and a stream whose last claim has itself expired. A collected store of 0.2.0 does not say how many it dropped.
Its position is not checked, and its disk is unproven until it has caught up, as after a reboot.

## The file

The position changes at every flush, and the record has 14 KB of epochs in a lab of 1,000. So the position is a *note* in a sector of its own. Writing one takes 2.0 to 2.4 µs
on a busy machine (`BenchmarkNote`), and waits for no save.

| Option for the record | Verdict |
| --- | --- |
| Write and rename | Needs room. |
| Two slots in turn, the higher serial wins | One bad bit in the newer slot looks like a torn write, and brings back the older. That may say "trusted". |
| **Both slots at each save, with a flush after each** | Chosen. Four flushes for the two copies, as the two renames had. |

A kill can leave the first slot visible but not durable, or a cut the second torn. A start that has no room for a new file therefore makes the slots equal before it saves.
Without that step, the test that cuts the power twice finds both damaged. A file system that copies on write may still refuse an overwrite when it is full.

The disk is judged once, in the store's `Open`, by a pure function. The outer note is the evidence of a loss, so it stays as it was until the inner copy has the judgement.
That one rule replaces the commit between two packages.

## Going back

| Option | Verdict |
| --- | --- |
| Write only the old files until level 3 | Nothing to reconcile, but two ways of saving, and no save on a full disk during the upgrade. |
| **The manifest is the truth, and the old files mirror it** | Chosen. A save costs about twice the flushes until `upgrade finalize`. |

A mirrored file has a mark that 0.3.0 drops when it writes the file, so an unmarked one is news. That was not enough. On a full disk the mirror fails, and the next start took
the old "trusted" in again. The manifest now keeps the hash of each file that it has taken in. The first mark in `flushed` was one more byte, which a full disk refused half way.
It is now a value of an existing field that 0.3.0 never writes.

## What stayed outside

- `data/drained`. Operators are told to remove it in order to keep a node, so it is part of the interface.
- The feature level. Older releases look for it in the gate, which must be written anyway. A copy would be a second owner.
- `undo`, the 8-byte note and version 1 of `dropped`. Reading them needs the open store, the policy or the log's own parser, which `migrate` cannot import.

The list of stranded ancestors had no bound, and would have been written at every save. It now keeps the latest 1,024.

## What it cost

The estimate was 200 lines fewer. The source grew by about 800: `migrate` alone is 490, of which the mirror can go once no release needs to go back to 0.3.0. The mesh's `Store`
lost nine methods and gained two.

Topic: The store
