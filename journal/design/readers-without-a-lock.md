# Readers without a lock

## The problem

One read-write lock guarded the whole store, and readers read the disk under it. A read that waited a second for the disk
held up ingest for that second. Five hundred new watches made publishes take 6 to 14 s, since each step of each watch
queued with the writer. Long reads were cut into steps of 256 claims to soften this, so each had to cope with a store that
changed between its steps. The mesh was called back under the same lock.

## Options

| Option | Why not |
| --- | --- |
| Read only what the last checkpoint froze, as the surveys did | Seconds old. A publisher would not find its own claim. |
| Copy the newest writes for each wave | Megabytes a wave. |
| A concurrent skip list, as Pebble's | A put misses the cache at each level. A tree had already cost 630 ns a put here ([indexes.md](indexes.md)). |
| **Memory that is only appended to, and a view that is its length** | Chosen (a6c996b). |

Only the last was built.

## How it works

A memtable is one arena of entries and, for tables with lookups, a flat hash table whose cells are atomic words. A rewritten
key gets a new entry that points to its previous one. A view is a copy of the memtable's header: a reader that finds an entry
beyond its own length follows the links back. When the arena grows, the cells move with it, so an old view never meets an offset
that its memory lacks. Columns are chunks that are only appended to. The writer publishes all the headers, and the runs
beneath them, as one value after each batch, and a reader pins that with one compare-and-swap.

Three things that used to be the writer's work moved to whoever needs them:

- **Order.** The first scan of some entries sorts them, into pieces that later scans and the commit share.
- **The range tree.** Whoever compares with a peer folds in the ids since the last time, into a map of its own. A checkpoint
  stores that map, so the stored tree may lag the index.
- **Release from the pool.** A read of a claim whose parents have come used to ingest it. It now waits for the worker.

## What we nearly missed

- The block cache held a slot's lock while it read the disk. With the store's lock gone, a slow reader would still have
  stopped the writer once in 1,024 reads. The test that holds a read at the disk, for each kind of file, is there for this.
- A claim can leave the pool between a reader's pin and its look in the pool, and would then be in neither. The writer publishes
  before it removes, and a reader that misses in both looks at a later moment.
- An idle writer kept the files of merged runs open, since it had no reason to take a newer version. It now lets go after each turn.

## 64 bits

Seqs had 32 bits, which is 37 days of peak, and rows packed references into 40. All are now 64 bits or varints. Tests start a
store at seq 2^32, 2^40 and 2^48, and its columns at offsets up to 2^48, by the means that expiry leaves a column without its start.

## A disk that takes no writes

`EROFS` and `EIO` were passed up as plain errors, and nothing was logged. They are now one state with a full disk: writes are
refused with the reason, reads go on, and a probe each second ends it. Our first guess was that a failed flush should always
reopen the store. But a file system that goes read-only usually shows it first in a flush, and cannot be opened again, so
the node would have lost even its stale reads. After a failed flush the store now writes nothing more, serves while the disk
is read-only or full, and reopens otherwise.

Topic: The store
