# Feature levels, and keeping old releases out

## The problem

0.1.0 started on a store of 0.2.0's, counted a retracted claim and showed withheld text. And each release so far needed the whole lab stopped.

## A gate that released programs obey

They cannot be changed, so the gate had to be something that they already check.

| Option | Outcome |
| --- | --- |
| The version in the settings | The operator's file, which tools write again. |
| The version of `records/learned` | Does not travel with the store, and the guide has it copied between nodes. |
| The index's version | Both rebuild it and go on, which is the fault. |
| A new version in each segment's header | Rewrites released data, and an idle store has no new segment. |
| **A segment 0 that is only a header** (f070222) | Both say "has format version 2; this program reads version 1" before they read a claim. |

It is in the pool's folder, since scripts and tests take the first file of `log/` for the oldest claims. Its version is one more than the store's feature level, so the same
file stops a later release that is too old.

## The level

It is a record of the authority's, and the highest holds (9731fa7). Records travel ahead of the claims that need them, so no link or store needs a check of its own: only the API does, before it signs.
Each node announces the level that it knows in its address record. So `finalize` sees a node that is down, which a question to live nodes would not.

Nodes keep unknown kinds only if the authority signed them. A node's own could not be superseded by a release that does not know them, so they would grow without end; a node adds fields to its address instead.

**What failed.** A node takes one change of another's address every 2 s. In a quick roll back and forward it would have passed over the last, and `finalize` would have gone by a release that no longer ran. A change that
lowers the level now never waits, and four others may come ahead of their turn (2e4f69c). The first version of that subtracted from the time until a zero `time.Time`, which overflowed and refused every upgrade; the rolling test caught it.

## A flush that fails at a start

The flush at opening passed over EIO. Failing is not enough: Linux reports the error once and marks the pages clean, so the next opening would flush nothing and succeed. The file is now written over itself before the
store fails and is reopened. The flush also moved ahead of recovery, so that nothing else writes meanwhile.

Topic: Running a lab
