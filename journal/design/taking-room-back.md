# Taking room back

> Superseded in part by [Brief drops](brief-drops.md).

How a store drops claims, once something has chosen them.

## The problem

A step of expiry drops about a fortieth of the store. A few percent of that part survive, scattered, and young claims refer
to them by seq and by offset. A step must not rewrite the store, must be safe under a power cut, and must work on a full disk.

## Options

| Option | Why not |
| --- | --- |
| Append the survivors again, as new claims | Every young row that refers to one would have to change. And the log would no longer have parents first. |
| Punch holes in the files | Addresses stay and no room is needed. But with one survivor in twenty, at 700 bytes, about a third of the 4 KiB pages stay; and more in the columns, nearly all. |
| Drop only whole generations, exactly | Nodes cut their generations at different claims, and backdated claims lie in young ones, so nodes would never agree. |
| **Drop any set at once, and take the room back later, keeping every address** | Chosen (3a14571). |

These were weighed on paper, and only the last was built.

## The two halves

**Drop** changes answers and frees nothing. The held seqs become a compressed bitmap, and the dropped records a list of spans in one
file beside the log. The list is by position, not by seq, because a rebuild after damage numbers claims differently, and
a list of seqs would then drop the wrong ones.

That file and the index both carry a serial. At first the file was written before the index was committed, and a crash between them cost a rebuild, which
needed no code of its own. Then one power cut made 7 of 400 nodes rebuild, and call their disks old. Now the file is written under another name, the index
commits, and the file is renamed, or else adopted on opening (d5ff980). Only a full disk, which has no room for the commit, still risks the rebuild.

**Reclaim** frees room and changes no answer.

| Part | How | When |
| --- | --- | --- |
| Log | A file's survivors move to a kept file, each with its old position, so the index does not change. Small kept files merge as a binary counter does. | 60% of the file is dropped, or it is the worst and 5% of the log is |
| Columns | Survivors' bytes go to a table, by offset, and the prefix's files are deleted. | Half of a prefix of generations is dropped |
| Tables | A run is rewritten without its dead entries. | A quarter of a sample of 32 blocks is dead |

Our first plan rewrote each touched segment at once, newest first, so that the log was closed under ancestors at every instant. But
a kept file that loses one record would be rewritten at every step. The list of spans makes the order free and the rewriting lazy.

Segments were 192 MiB whatever the store's size, so a small store could free nothing. A segment is now a thirty-second of the log, from 4 MiB up to that.

## A full disk

A store keeps a reserve of 2 MiB and a 128th of its log, and deletes it when a write finds no room. It then refuses claims until it has the reserve
back, so that the room serves for the authority's record and for the list of spans. A segment whose survivors do not fit is
worked down from its end, and cut short after each piece. A kept file is rewritten whole, so it waits until others have made room.

Topic: Expiry
