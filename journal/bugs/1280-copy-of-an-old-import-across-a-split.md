# 1280. A copy counted again if the old program's import had not arrived

Found by the model that fixed [1200](1200-excerpts-of-a-recovering-process.md), as the price of that fix. 1a5a7f9 imports a list of leaks, or a report that does not show its process's end. This version imported a copy on a node that lacked that claim, and the count was 2.

**Cause.** A report has its own name (R), which is all that 1a5a7f9 gives, and its process's (P). A new run counted whatever its `report`, so the import read the finding to choose which was the run.

**Fix.** An observation whose `key` is its `report` is a copy if either name is used. The import sends run P, report R and key R, and reads nothing. Below level 3 it sends R alone, as 1a5a7f9 does.

## Options

These were reasoned, and the last was built.

| Way | Result |
| --- | --- |
| Swap the names, with the rule as it was | Two excerpts have two runs, and count twice. |
| Two claims, one each way | The first must be a copy in both histories, and whichever comes first fails one. |
| Any known report makes a copy | `--run` could no longer say "I got the same bytes myself". |
| A new item in the block | It does the same as the last row, but changes the vectors, the index, the request, both clients and MCP. |
| The same mark, joining acts that are already apart | It would also count 1 when the old program had only a later excerpt. But a late claim could then lower the count of earlier ones, and acts would be no forest. |
| **The key is the mark** | A key already says what a claim is known by. `--run` gives the run as the key, so it is unchanged. |

P could not be the key: a claim of 1a5a7f9 that was retracted spends only R, so its log would have come back.

**The tie goes from the run to the report.** If R is old and P is new, P joins R's act. Otherwise the copy would use nothing, being a copy, and the process's next report would count. For the same reason such a claim is as late as R, and a new P reopens nothing.

**A process's later reports are dated a microsecond after its first.** At one time the hashes would order them, and a log that has grown since the old program imported it would count 1 or 2 by chance.

## 1350: an old log reopened its finding

The test that we wrote for that last point failed on the fix of 1200 too. Wherever P was a `report`, it was a new one, so an agent that imported its old log again after the upgrade reopened a resolved finding. That was every report that ended its process, and any under `--run`.
A report that ends its process now has R alone, since a copy that is cut before the end is known by R. Under `--run`, one more claim has run P, with the job as its report and key. It is as late as the job, and never stands without it.

## Costs

- Two excerpts of one process count twice if either was imported below level 3 or by 1a5a7f9, as they do in that release. So does the whole log after a later part of it that was imported so.
- A report that ends its process, imported without those before it, counts apart from them. It did in one order before.
- A retraction no longer covers the reports that its process makes afterwards.

## Tests

The store's oracle learnt the rule first, and the store then failed it. `TestWhatCountsInVersion6` has nine histories that were worked out by hand, and the random ones give some reports as keys.
`import-excerpts.txtar` has the split. `TestOneProcessCountsOnceBesideImportsOfTheLastRelease` has 1350, and now expects 2 at level 2 of the two histories whose second file has a new report. The fault tests' workload makes no such claim, so their checker does not know the rule.

Topic: Importing
