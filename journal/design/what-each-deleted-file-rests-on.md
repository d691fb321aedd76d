# What each deleted file rests on

This lists every place in the store, the log, the pool and the index that deletes, shortens or overwrites a file, with the fact that makes it safe. It was made by reading each call of `Remove`, `RemoveAll`, `Rename`,
`Truncate`, `WriteAt`, `WriteAtomic` and `Fill` in `internal/store`, `internal/blocklog` and `internal/index`. The last column has what was wrong, and is now fixed.

## The log

| Where | What goes | The fact | Found |
| --- | --- | --- | --- |
| `Recover` | The end of the last file | It has no sound record, and has the shape of a torn write. | Any bad end went (301, 197), with the whole claims of a last frame (4362). |
| `cutTorn` | What a failed append wrote | The caller got the error. | |
| `rewriteSuspect` | The tail, by the same bytes | Their checksum is as it was at the start. | |
| `writeTrailer` | Whatever follows the last entry | That is an old trailer, or is what `shortenPacked` has replaced. | It could be the start of a frame (4362). |
| `writeHeader`, `writeTables` | A damaged header or table | Its content is fixed, or in the other table. The file was read without error. | |
| `Adopt`, `Settle` | The list of dropped records | The new one has all of it, and the log and the manifest are flushed beyond it. | The count of claims changed apart from it (1520, 3307). |
| `Restate`, `MendDropped` | A damaged list | The index matches the log, and no record is left out of it. | |
| `saveDropped` | Spans of that list | Their files have been durably replaced. | |
| `copyDropped` | The list's copy | The list is durable. | There was none (3304). |
| `swap`, for `Reclaim` | Files with dropped records | The list has them, no reader is older than the drop, and the survivors' file is flushed and named. The scan met no damage. | Damage went too, with claims that could be salvaged (4361). An unreadable sector stopped it all (3308). |
| `swap`, for `Pack` | Loose files | The new file has been read back and compared. The scan met no damage. | Damage at the end of a plain file was not seen (as in 3303). |
| `swap` and `insert`, for `Mend` | A damaged file | The new one has every position that the index has. If none lay in the damage, no loss is outstanding, and no sector is still to be tried again. | It was tried only once (4120). |
| `swap`, for `Revive` | Files with hidden claims | Those are appended again and flushed, and the folder lists `undo`. | Any error stood for that file (3103). |
| `shortenPacked`, `truncate`, `cutAt` | The end of a file | A durable file stands for that range. | |
| `openSegments` | A file within another's range | A file gets its name only once it is whole and flushed. | |
| `openSegments`, `openTemporary`, `writeKept`, `writePacked` | `kept.tmp` | Nothing is deleted for it until it has another name. | |
| `sweepDictionaries` | A dictionary | No file names it, and none is damaged. | A damaged file may not name all that it needs. |
| `mendUnused` | A damaged dictionary | No file names it, and both copies were read and are wrong. | |
| `dictionaries.write` | One file of a dictionary | The new content has the hash in its name. | |
| `WriteGate` | The mark of the feature level | The new level is no lower, or the mark is damaged. | An unreadable one stopped the start (3301). |

## The pool

| Where | What goes | The fact | Found |
| --- | --- | --- | --- |
| `Compact`, `Log.Remove` | Old files | Their live blocks are copied, both logs are flushed, and the manifest no longer counts them. Any gap has been judged. One that the disk refused stays until it is read, or the horizon has passed that start, and is then only renamed. | A gap at a file's end was never judged (3303). |
| `Forget` | The records of blocks that have left | Both logs are flushed. | On a full disk they stayed live (3305). |
| `forgetSpentDrops` | The pool's list of those | Every file that it bears on is durably gone. | |
| `PurgePending` | Waiting blocks | The operator asked. | |
| `shedStranded` | Old stranded blocks | The log has them, and a returning ancestor will be noticed. | Only the latest 1,024 were (K73). |
| `DropTransit` | Copies in transit | No node counts on them. | |

## The index

| Where | What goes | The fact | Found |
| --- | --- | --- | --- |
| `removeIndex` | All of it | The log and its list of dropped records give the same claims. | Not with second records of a claim (3309). |
| `writeManifest` | The last manifest, and then the files that only it named | The new one and its files are durable, as is the log that it covers. | |
| `discard`, `abandon`, `removeStrays` | Unfinished files | The durable manifest does not name them. | |
| `appender.write` | What a failed commit wrote | It lies beyond the committed size. | |
| `writeBack`, `rewriteEnd` | A bad sector | What the parity gives passes that sector's checksum. | Part of a sector could not be written (3310). |

## The rest of the store

| Where | What goes | The fact | Found |
| --- | --- | --- | --- |
| `takeBackHidden` | `undo` | The claims are back and flushed, and the note is cleared. | 3103 |
| `arrivals.Open`, `Tend` | Times of arrival | They are thinned, damaged, or beyond the log's end. | A failed open counted as an empty file, which was then written over (3103). |
| `arrivals` `flush` | `arrivals.unflushed` | The file is flushed. | |
| `giveUpReserve`, `tryDisk` | `reserve`, `probe.tmp` | They hold noise. | |

Topic: The store
