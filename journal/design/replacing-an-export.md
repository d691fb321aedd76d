# When an export may replace the last one

## The problem

`export FILE` replaces a backup, and under a policy each good export lacks claims of the last. So the program guessed whether a missing claim was lost or had expired, and each guess bred a bug.

| Guess | Wrong when | Bug |
| --- | --- | --- |
| A claim from before the new horizon has expired | The horizon passed it after it was lost. The only copy was destroyed. | [785](../bugs/785-rolled-back-lab-replaces-a-backup.md) |
| Unless the files share no claim, and the old has a finding that `--keep-count` keeps | A void or a new policy let that finding go. A healthy lab's export failed. | [850](../bugs/850-healthy-lab-stops-its-backups.md) |
| No horizon in the header means that nothing has expired | An upgrade or `retain --all` had discarded it | [853](../bugs/853-upgraded-lab-refuses-its-first-export.md) |

Two strikes (`FILE.after-TIME`, then `FILE.kept-TIME`) only softened the false alarms.

## Options

| Option | Verdict |
| --- | --- |
| Mark over both files, to see what the policy would have kept | Not exact either: a void or a late copy of a run lowers a count, and earlier policies dropped by other rules. Not built. |
| Keep the old file in place, and put the new one beside it | `FILE` would never be new again under a policy, and that is the name which people copy elsewhere. |
| **Delete the old file only if the new one has all its claims** | Chosen. No guess can destroy anything. |

We had rejected the last in 785, because files pile up under a policy. They do, and that is the break. It was the wrong thing to weigh against the only copy of a claim: a full backup disk is seen, and a lost claim is not.

The exit code is all that is left to decide, and it needs no guess. If the new export's records have never had a policy, a missing claim is lost, and the command fails. Otherwise it prints a note.
Records are never dropped, so that outlasts `retain --all` and upgrades, as the horizon did not.

The header loses `keep_count` and `top_count`, and an export one query.

## A header of any length (1004)

The header has every record on one line, and `restore` read it with a scanner that stopped at 256 MiB, or 1.28 million records. `export` and the size of a lab have no such limit, so the backup was found unreadable only when it was needed.

A line for each record would have been a new format, and would not have opened the files that exist. A larger limit only moves the fault. The header is now decoded as a stream, which also refuses a file that is no JSON at its first bytes. Other lines keep a limit.

## Tests

On 1a5a7f9, `TestABackupIsKeptAfterTheHorizonHasPassedWhatWasLost` finds the backup gone, and `TestNoExportOfAHealthyLabFails` gets exit code 1. `TestAHeaderOfAnyLengthIsRead` has a header of 261 MiB.

Topic: Running a lab
