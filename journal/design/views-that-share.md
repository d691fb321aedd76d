# Making each view of the records from the last

## The problem

A `View` never changes, so readers take no lock. But each new record made the next view from nothing: every map, the roster, and a sort of all ids for the digests. The first claim after it then built the table of signers.
That was 17% of a node's CPU while a fleet was being replaced, and a node that lacked [208,000 records](../bugs/1034-years-of-records.md) took 61 s to get them, with a view for each frame of 1,024.

## Options

| | |
| --- | --- |
| Gather a peer's frames, and add them at once | Not built. It helps only the first link, and an unverified backlog would need a bound of its own. |
| Persistent maps | Not built. A change would cost microseconds, but each claim looks a signer up, and would pay several cache misses for one. |
| **Copy only the maps that the new records' kinds can touch** | Go copies a map without hashing it. The roster is listed again only for a record about a node, the signers only for a withdrawal, and only the changed buckets are hashed. |

Opening a folder is the same code, from an empty view. `Since` now reads the end of the list of records, where the new ones are, and not all of it.

| `go test ./internal/identity -bench .`, on three busy cores, one run of each side by side | Before | After |
| --- | --- | --- |
| Open the records of 1,000 nodes and 5,000 agents | 22 ms | 22 ms |
| Revoke an agent among those | 9.2 ms | 2.3 ms |
| Add a node and its address | 10.3 ms | 4.1 ms |
| Take 208,000 enrolments, 1,024 at a time | 61 s | 23 s |
| One more after those | 380 ms | 110 ms |

## What is left

A change still costs time in proportion to the records. In a profile of the 208,000, the views take 4 s, checking signatures 5 s, and saving 8 s: `learned` is written whole after every 2,048 records.

Our first version copied an agent's list of old keys for each new one, which is quadratic within one change. The lists are now clipped once.

`TestAChangeGivesTheViewThatARestartWouldAndLeavesOlderOnesAlone` holds each view against one made from nothing, and reads all the older ones again at the end.

Topic: Claims and records
