# What backups rest on

Several losses had one cause: something that cannot be undone acted on a guess. So we read every place in `internal/tools/backup`, and the calls behind it, that deletes something or reports success.

## What deletes

| Place | Deletes | Rests on |
| --- | --- | --- |
| `Forget` | Old snapshots | A later one stays that lacked nothing, and is old by its own clock and its lab's. The newest and the oldest that stay have just been read whole, or a stand-in stays too. None that goes has the last copy of a claim that no run has left out. |
| `Forget` | Packs, trees, dictionaries, records | No snapshot that stays names them, and each of those could be read. The old snapshots' removal is flushed first. |
| `Forget` | `partial/` | It has the folder's lock alone, so no run is writing. |
| `put` | A file, by writing over it | Its content does not match its name, and the new content does. |
| `run.reuse` | Nothing yet, but a claim that it leaves out goes at a later forget | The node has [the snapshot's bookmarks](lost-or-expired.md), or the operator has given `--assume-expired`; and the horizon has passed the claim. |
| `run.doWithout` | Likewise, claims that cannot be read | The same bookmarks or word, or the node's digest of the slice equals the snapshot's. |
| `Replace` | The last export | `Covers`. Otherwise the file is renamed. |
| `write`, `claimFor`, `ExportFile`, `covers` | Scratch files, a second mark | The same call made them. |

## What vouches

| Says | Rests on |
| --- | --- |
| `backup`: "Snapshot N has" | Each claim that the node listed was fetched and hashed to its key, or is listed in a section of the last snapshot, or has since left the same store's list. The store was not reopened from the first call to the last. All files are flushed before the snapshot. No other run ended meanwhile. |
| `backup` exits 0 | That, and the node lacks no claim or record of the last snapshot, but by proved expiry. It has not read the old packs: `--check` and `--repair` do. |
| `--check` exits 0 | Every file that a snapshot names matched its hash, but for packs whose claims the newest snapshot is recorded to have elsewhere. |
| `export`: "Exported" | The reply had as many lines as the node announced, the node knew of no loss, and the file is flushed. |
| `covers` exits 0 | Each block of NEW was hashed and its signature verified, and so were the records. Each id of OLD is among them, and each record of the authority. Both have a trailer that counts their blocks. |
| `/v1/restore/held`, and `accepted` for a block that was there | The node has just read it from its log, and flushed. |
| `restore`: "Restored", exit 0 | Each claim was held or accepted in that sense, by one opening of the store, and none expired on the way. Every needed file could be read. |
| A lost lab answers again | That, and the operator's token. |

## What the reading found

These are besides the bugs that testers had shown.

- A node that was replaced just before a run fetched records left the old digest beside the new node's records, so a revocation could stay out for good. The run's last call now refuses another opening ([4320](../bugs/4320-records-from-another-opening.md)).
- A forget on a machine whose clock was ahead deleted the whole history. It now refuses while the newest snapshot shows that ([4321](../bugs/4321-a-fast-clock-forgets-everything.md)).
- A restore excused any claim without its parent that was from before the horizon, since a drop may cut across a run. A run now goes over its work again after a drop, and records that none came. Only a snapshot without that record has the excuse ([4072](../bugs/4072-a-drop-tears-a-snapshot.md)).
- `covers --replace` moved a damaged file into an empty place without reading it, and `covers` ignored records ([3409](../bugs/3409-covers-passes-a-damaged-export.md), [4070](../bugs/4070-a-lost-revocation-passes.md)).
- An export's restore took a damaged claim for a duplicate, as a folder's took it for held ([3402](../bugs/3402-a-restore-skips-a-damaged-claim.md)).

## What is left

- If both copies of the newest snapshot are unreadable, a run names them and goes on from the one before. It cannot notice the loss of claims that only the unreadable one had.
- A clock that leaps ahead between the last run and a forget is believed. The newest snapshot always stays.
- If a drop comes in each of a run's five passes, its snapshot may still be cut across.

Topic: Running a lab
