# 824. A second report of an old run reopens a finding

Found by a model that read the importer. An agent imports a SARIF report with `--run job-17`, and the finding is resolved. It then imports another report of that job under the same name, and `open_count` goes from 0 to 1. The first report, imported again, leaves it at 0. `count` stays right.

**Cause.** A result is also observed under its file's own run, so that copies add nothing. That run is new, and its claim is dated now.

**Open**, with the case `824-second-report-of-an-old-run-reopens.py`. No fix was built. These were considered:

| Way | Why not |
| --- | --- |
| Leave out the file's run if the name was used before | A copy of the second file would count again. |
| Date the file's run by the name's first report | A backdated claim can escape a void, take another's credit, or be born expired. And a log that grows under one name must reopen its finding when the crash comes back. |

The error shows a fixed bug as open, and hides none. To avoid it, give all the files of a job to one import.
