# Dating runs and builds

## The problem

Regressions were hidden or invented. A run had the least time that anyone gave it (3012), the fix's own commit passed for old code (3352, 3352b), and a Go panic that came back had its old run (3003).
An open threshold counted nodes from before the resolve (3000). The figures below are from the model in [judging a root](judging-a-root-at-home.md).

## A run's time

| Rule | Outcome |
| --- | --- |
| The least | A copy closes a regression |
| That of its first claim, for good | A wrong `--built-at` that is retracted still dates it (3740) |
| As late as its latest report, with one report for each `--built-at` | Hidden regressions fell from 495 to 134 where runs print alike. But old logs under today's commit invented 536, and named their first reporters as witnesses (3741) |
| One report for each `--built-at` alone | It invented 102 |
| **That of its first claim that is not withdrawn, but no later than its first claim's `at`** | It invented none of those, and hid 152 |

## A panic that prints alike

`--built-at` cannot tell a new log from an old one, since importers give their own checkout's time. The log often can: the line numbers in its frames.
They cannot be in the run, since an excerpt would then count anew, and so would every log of an earlier release. So the import records them in its evidence, and compares them with the finding's claims.
If every claim of that run differs, and the code is newer than one of them, the panic gets a second run, named by the first and those numbers.

Whatever cannot be compared is taken for the same log. The program's line before the panic was compared too. But a copy under a heading then counted (4630), even when only its numbers might differ (4732).
The whole file's hash was no use alone, since a log grows.
The second run was first named by the resolve, so a node that lacked that gave none (4632). To give it whenever the lines differ would make two agents count that race through two logs in opposite orders.
So the code must be later than a report's import, or than its resolve. A log records only its first and last panic's numbers, so an excerpt from a third build between them can count.
The model has no such details, so this rule was not scored.

## A fix's time

| Rule | Hidden | Invented |
| --- | --- | --- |
| As it was | 556 | 143 |
| Guess the fix from the builds that were seen | 176 | 704 |
| Resolve with `--at` the fix's time | 344 | 0 |
| **The same, and code of that very time is later** | 0 | 0 |
| A `built_at` in the resolve | 0 | 0 |

The last does better where only half of the agents give `--built-at`: 58 and 340, against 139 and 539. It needs a new version of blocks, and was not built.

## Open nodes and methods

Taking each origin's latest open claim made a watch page, fall and page as one agent used two tools in turn (3742). They are now a largest matching, which no further claim lowers.

## What no rule can tell

- A resolve with no `--at` is made at noon, and code from 11:00 crashes. That commit may be the fix, or the one before it.
- A log has the same bytes as an old one, and a new `--built-at`. It may be that file, or a new run.
- An old panic that nobody has imported comes with today's `--built-at`. It reopens its finding, as any unknown log does.

## Cost

The counting rules start at feature level 4. Importing again with an older `--built-at` no longer closes anything: retract first. After a backdated resolve, a crash since then that gave no `--built-at` stays open.
An import of a panic with `--built-at` or `--run` reads up to 20,000 of that finding's observations.

Topic: Counting
