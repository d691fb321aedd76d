# Feature level 4 is the floor

Topic: Running a lab

## The problem

Each release ran beside every one since 0.3.0. So coverage told old peers other watermarks, publishing signed an older form, expiry had two sets of rules, and a second set of files was kept up to date for going back.
Eleven open bugs needed an old node, an old command or a lab that had not finalized: K13, K27, 1400, 4156, 4158b, 4217c, 4244, 4245b, 4598b, 4616 and 5533. Most could not be fixed, since the fault was in a released program.

## The rule

`View.Level` is never below 4, whatever the records say. That one line made every test of a lower level dead, and they were deleted.
A link opens only if the peer runs at level 4 or above. That is judged after the two have exchanged records, because 0.5.0 knows level 4 but runs at 3 until its lab is finalized, and a `Hello` says only what a release knows.

## Telling a rolling upgrade from a stopped lab

A node of an older lab must refuse to start beside old peers, and yet start when all of them are stopped. Its own folder is the same in both cases.

| Option | Why not, or why |
| --- | --- |
| Refuse every folder below level 4 | A lone old store, or a stopped lab, would need an old program to open it. |
| Go by the releases that peers last announced | In a stopped lab all of them announced an old one. |
| Start, and stop at the first old link | By then the store is marked and the index replaced, so the node cannot go back. |
| A flag that says that the lab is stopped | It would have to be set in each unit and then removed, and a wrong one is not noticed. |
| **Ask the peers before anything is written** | Chosen. It costs up to 5 s at a start, and only with no record of level 4. |

The first idea was to read only each peer's `Hello`. That refuses a node which was down for the finalize: its records say 3, and its peers of 0.5.0 look the same finalized or not. So it takes their records too, into memory, and hangs up before the link would open.
A peer that is silent then, and old, is refused when it first links, and a warning names it.

## What stays, because stored data needs it

- The import of files from before the manifest, hidden claims, compressed log files and every decoder.
- A retry of a request that was signed before blocks of version 6 still finds that claim.
- The former rules of the count, for proofs. They are now fixed when a store opens, and no longer change at a record.
- The record of level 4 still takes a position among withdrawals, since watches' saved places count it.
- `compress = true` in a folder's settings is read and ignored.

## Two faults that the rise to level 5 had made

- A proof showed its rules by carrying the record of level 4. A lab that begins at level 5 has none, nor has an old one that was started on this release, so their proofs were counted by the former rules. The header now says `rules`.
- `upgrade finalize` distrusted a node's announced level only if its report had no level at all, which was the sign of 0.4.0. A node that went back to 0.5.0 on a full disk would have passed. It now takes the lower of the two, and peers no longer report on each other.

## Cuts

A cut from below level 4 is now made by the present rules, which keep more. Nodes at one cut reconcile by union, so what a late node keeps, all keep.
