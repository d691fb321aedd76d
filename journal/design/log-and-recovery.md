# The log, and what happens when it is damaged

## The problem

An acknowledged claim must survive any crash, a failed fsync must never be followed by an acknowledgement, and a flipped
bit must never be served. Indexes can be rebuilt, so all three come down to the log (a4103d9, c99f3bd). These options
were weighed by argument and by the crash tests (d6ab811), not by timing.

## Damage in the middle

| Option | For | Against |
| --- | --- | --- |
| Cut the log at the first bad record | Simplest. | One bit in an old segment discards everything after it, claims with no second copy included. |
| Patch the record in place from a peer | No rebuild. | Needs the record's id, which only the damaged bytes and an id-sorted table know; needs a path from the store to the mesh; and the peer's signature may differ. The index needs the rebuild path anyway. |
| Pass over it, and rebuild the index | One path for all damage. | The node is out for a whole replay. |

We chose the third, which is now only the way out when [mending](mending-the-log.md) fails. On replay, a record whose ancestor is gone goes to the pool like any orphan, and is appended again
when repair brings the ancestor. The log is never rewritten, so repair needs no spare disk for it. Patching in place is
the improvement to make if rebuilds of large stores prove common.

A body can hold any bytes, among them a well-formed record. So a checksum covers the record's position, and records
found after damage have their signatures checked again.

## A failed fsync

Linux marks the pages clean, keeps showing them, and reports the next fsync as a success. Stopping is not enough: the
restarted process reads the claim from the page cache, flushes, and acknowledges something that is not on the disk. So
opening the log writes its uncovered tail again before the first flush. The test file system models this.

## Planning before writing

Indexing a batch and then writing it would let a full disk leave the index ahead of the log. So a batch is planned first,
with parents resolved against the index and the plan; then written in one call; then indexed. A full disk changes nothing.

## Telling one history from another

A stream's event id must give 410 once the store has been wiped or restored, even when it has refilled to the same size.
A store id made at creation fails on a restored copy, which has the same id. A hash chain over ids works, but must be
kept for each claim. We put 4 random bytes on each record: if the Nth record has the same stamp, it is the same write.
Page cursors carry one too, since they hold numbers that mean something else after a refill.

## The pool

Keeping the pool in the keyed index would need deletions there, and would make the index something that cannot be
thrown away. It is a second log with about 50 bytes of memory for each block, bounded by its budget. It needs no
tombstones: a block that is found there but is already accepted is ignored. A chain in the worst order frees one block
at a time, which would have meant one write for each; a release batch therefore follows the chain as it plans.

Topic: The store
