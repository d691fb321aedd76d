# 824. A second report of an old run reopens a finding (open)

Found by a model that read the importer. An agent imports a SARIF report with `--run job-17`, and the finding is resolved. It then imports another report of that job under the same name, and `open_count` goes from 0 to 1. The first report, imported again, leaves it at 0. `count` stays right.

**Cause.** A result is also observed under its file's own run, so that copies add nothing. That run is new, and its claim is dated now.

These were considered:

| Way | Why not |
| --- | --- |
| Leave out the file's run if the name was used before | A copy of the second file would count again. |
| Date the file's run by the name's first report | A backdated claim can escape a void, take another's credit, or be born expired. And a log that grows under one name must reopen its finding when the crash comes back. |

The error shows a fixed bug as open, and hides none. To avoid it, give all the files of a job to one import.

**Open for a report that says when it ended**, with a case in `test/open`: see [the second look](../design/two-histories.md). `import --built-at` now prevents it, but [the import does not trust the report's own time](../design/built-at.md).

**A stated limit for any other.** The second file may be from before the fix, or the job may have crashed again after it. The requests are the same, and a log has no time that can be trusted. With a `report` the rule could go by the run alone, but that would hide the regression, so the finding opens. `cannot-tell.txtar` holds that answer, and its remedy, a second resolve.
