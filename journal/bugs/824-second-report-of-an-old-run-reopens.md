# 824. A second report of an old run reopens a finding (a stated limit)

Found by a model that read the importer. An agent imports a SARIF report with `--run job-17`, and the finding is resolved. It then imports another report of that job under the same name, and `open_count` goes from 0 to 1. The first report, imported again, leaves it at 0. `count` stays right.

**Cause.** A result is also observed under its file's own run, so that copies add nothing. That run is new, and its claim is dated now.

These were considered:

| Way | Why not |
| --- | --- |
| Leave out the file's run if the name was used before | A copy of the second file would count again. |
| Date the file's run by the name's first report | A backdated claim can escape a void, take another's credit, or be born expired. And a log that grows under one name must reopen its finding when the crash comes back. |

The error shows a fixed bug as open, and hides none. To avoid it, give all the files of a job to one import.

**A stated limit for a report that says when it ended.** [The second look](../design/two-histories.md) had kept this open, since such a file differs from a later one. But only if its clock is right. A finding is resolved at 10:30, and a second report of its job, ended "10:00Z", is imported at 11:00.

| | History | Right answer |
| --- | --- | --- |
| 1 | The scan ended at 10:00. | Closed |
| 2 | The job was run again, and ended at 10:59. Its scanner is 59 minutes slow, or writes a fixed time. | Open |

The bytes, the flags and the times of both imports are the same, and the promises hold with any clocks. Unlike an `at`, nobody chose that time, and no node checks that clock.
A third look tried to bound the scanner's error by the first report: it cannot be slower than that report's import less its stated end. A fixed time, or a second machine, defeats that. [Three other guards](../design/built-at.md) fail too.

To close it would lose the page of a regression, so it opens. `import --built-at` is the remedy, and `built-at.txtar` holds both.

**A stated limit for any other.** The second file may be from before the fix, or the job may have crashed again after it. The requests are the same, and a log has no time that can be trusted. With a `report` the rule could go by the run alone, but that would hide the regression, so the finding opens. `cannot-tell.txtar` holds that answer, and its remedy, a second resolve.

## Another attempt to refute it

By a model that had written none of the above. These two histories still look alike.

1. The job's second log was written before the resolve: closed.
2. It was written after the resolve, on a file server whose clock is slow, or before the machine's clock was set: open.

| Idea | Why it fails |
| --- | --- |
| Give the file's `ctime` as `built_at`. No user can set it, and a copy only makes it later. | We tried it on a node, through `--built-at`. An old log left the finding closed, and a new one opened it. But with the stamp made a minute slow, the new log left it closed: a hidden regression. |

**Since then**, [a resolve lists what it closes](../design/a-resolve-lists-what-it-closes.md), and a report that the resolver had not seen is open by rule.

Topic: Importing
