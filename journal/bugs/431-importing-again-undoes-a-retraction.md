# 431: Importing a file again brought back what was withdrawn

**Found by** a model that tested the importers.

**How it showed.** Ada imported a report and retracted a false result. A retried job imported the file again, and the count rose from 1 to 2. The same followed a void.

**Cause.** A retraction withdraws earlier claims, and each import is dated now.

**Fix.** Before it publishes, the importer reads the agent's own claims in each finding, and skips a result whose claim under that run was withdrawn. The summary says so. For a file of over 1,000 results it reads all the agent's claims once instead.

| Other way | Why not |
| --- | --- |
| Let a withdrawal cover the run for good | `observe --run X` after a retraction must count, and the rule of standing would change for every stored claim. |
| Date the claim by the file | Many files have no time. An old one falls to retention, and escapes a void. |
| Publish, and then retract again | The count rises for a moment, and the pager pages. |

**Test.** `import-runs.txtar`, which found no `1 withdrawn` without the fix, and `TestALargeReportBringsBackNothingThatWasWithdrawn`.

**Cost.** One read for each result of a small file, or a listing of the agent's claims for a large one. Nothing in the node changes. A void that has not reached the node yet is not seen, nor is a claim that has expired. JSON Lines are the agent's own requests, and are sent as they are.

Topic: Importing
