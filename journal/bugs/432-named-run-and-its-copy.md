# 432: An author's `--run` and another's plain import counted 2

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

**Found by** a model that tested the importers.

**How it showed.** Ada imported her report with `--run job-17`, as the manual advises, and passed it on. Bo imported it as it was, and the count was
2.

**Cause.** The name replaced the file's own run, so nothing tied her claim to copies of the file.

**Fix.** A claim has one run, so the importer observes twice: under the name, and then under the file's run. Bo's claim is then a copy of the second.
A second author with another name still counts, by the first.

**What did not work.** Each simpler form has a case against it.

| Form | Goes wrong when |
| --- | --- |
| Always send both | Two agents give one `--run` to files that differ. The second file's own run is fresh, so the count is 2, where it was 1. Hence the second claim is sent only if the first stands. |
| Send the second at the present time | Two agents import at once under one name, and each is first with one of the runs. Hence it has the time of the first. |
| A conclusion that rests on both runs | It needs a second finding for each file, which lists and the pager would show. |
| A claim with two runs | It changes the signed format and the rule of counting, for one flag. |

**Test.** `import-runs.txtar`. Without the fix it found no `"count":1` after the copy.

**Cost.** With `--run`, an import sends up to twice the claims and bytes. The summary and `--dry-run` show only the first of each pair.

**What is left.** If the copy is imported before the author imports, the count is 2. Nothing tells that from an author who ran the tool again and got
the same bytes.

A second reader, also a model, found one more: two agents that give one `--run` to files that differ, on nodes that have not yet heard of each other's claim, both
send the second, and count 2. A retraction withdraws both claims of a pair, which `import-runs.txtar` now checks.

## Why the copy that comes first is a stated limit

Take two labs. In one, Bo imports Ada's report, and she then imports it with `--run job-17`. In the other, Bo runs Cppcheck and imports its report, and Ada runs it too, gets the same bytes, and says so with
`--run job-17`. The files, commands, order and times are equal, and the right counts are 1 and 2. So neither the importer, the signing node nor a rule of counting can be right in both.

We weighed ignoring `--run` where the file looks unique, by a GUID, a time or a process id. But containers repeat process ids and addresses, and reproducible builds fix times and GUIDs. There `--run` is an
agent's only way to be counted, and the last release promised that it names the run.

A claim's `report` does not help, since both labs sign the same one. The count is 2. `cannot-tell.txtar` holds that answer, and its remedy: the copier retracts.

## Another attempt to refute it

By a model that had written none of the above. The ideas were reasoned, and not built. These two histories still look alike.

1. Bo imports Ada's file. She then imports it with `--run`: 1.
2. Bo imports his own scan. Ada's gives the same bytes, and she imports it with `--run`: 2.

| Idea | Why it fails |
| --- | --- |
| Sign the file's inode or time of change. | A download has new ones, as a second scan has. |
| Let a `--run` take the credit from an earlier plain import. | The second history counts 1, and any agent could dismiss a witness by naming a run for its file. |

## A further attempt

By another model. Our idea was that a log with a process id and a randomised address names one process, so a `--run` on a known one could be ignored.
We tested that with a fork server under AddressSanitizer, which ran two children, each in a process namespace of its own. Both had the id 1 and the address `0x563fc691a240`, and `cmp` found their 48 lines equal.
So two true runs give such bytes, and the rule would dismiss one that says so. Both histories stand.

Topic: Importing
