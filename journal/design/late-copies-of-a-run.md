# Late copies of a run

> Superseded in part by [An import says who ran the tool](an-import-says-who-ran-the-tool.md).

## The problem

Of a finding's claims with one `run`, only the first origin's can stand. Expiry kept the originals of a finding's four newest runs. So an agent that imported
a five-night-old report became a second witness of every finding that the nightly scan still reported. The count was too high, and the docs called it a limit.

The model had not caught it. It compared counts at the end of a lab with what they would have been had nothing expired, and its findings seldom live long. It now
asks after each collection whether a stranger's copy of any dropped claim's run would count, and again once that run's first agent has been revoked. Ten of 40 labs failed.

## Nothing bounded can be right

A run is any text. To tell a copy of an old one from a new one, a node has to remember the old one's name, and so its memory grows with the finding's runs.
A node that has forgotten some must guess. Counting the stranger chases a ghost, and not counting it misses the second witness that the lab exists to find.

| Weighed on paper | Why not |
| --- | --- |
| Keep a hash of each dropped run, beside the claims | 16 bytes in place of 900. But a count would no longer follow from the claims held, and a node that filled afresh would give another. |
| Keep one claim of each run, not one for each finding, and refuse a late copy with 410 | A node whose horizon is earlier still takes the copy. An agent with a new run each time gains nothing. |
| Have the signer put a filter of its earlier runs in the block | A new block format, and the filter grows too. |
| Date an import by its report, so that a late one is a 410 | Many reports have no date, and most runs are not imports. |

## What was built

Each rule ran on a real store: 100 findings reported each night, two nights kept, `--keep-count 2`. The figures are the claims held after 60, 120, 180 and 240 nights.
Where findings are fixed, each has one chance in 30 a night, and a new one takes its place.

| Traffic | Four newest originals | Every original | **Each agent's ends of every run** |
| --- | --- | --- | --- |
| One importer; findings are fixed | 668, 652, 662, 645 | 3,206, 3,056, 2,809, 3,031 | the same as every original |
| One importer; none is ever fixed | 700 throughout | 6,000, 12,000, 18,000, 24,000 | the same as every original |
| One importer, one run over and over | 400 throughout | 400 | 400 |
| Eight importers, always in one order; findings are fixed | about 2,730 | 4,888, 5,181, 4,471, 5,184 | 22,416, 24,760, 19,136, 24,840 |
| Eight importers that race | 47,920, 95,848, 143,712, 191,672 | the same | the same |
| Labs of the model that fail, of 40 | 10 | 9 | 0 |

We had expected every original to be enough. It is not: revoke the first importer, and the next copy of each run becomes its original. If that has gone, a late copy counts
beside the agent that it copied. So a finding now keeps, for each enrolment and each run, its earliest and latest live claims (33605d2). That is the rule that already held for
claims with no run, and it replaced the separate rules for originals, for copies that stay and for the four newest.

It costs more than every original only in the fourth row. Importers that race take turns at being first, so their findings reach a count of 2 and are kept whole anyway.

## What is left

- **A finding that is reported under new runs for ever grows for ever**, by one claim for each run and agent. Ten thousand such findings a night are 3 GB a year (extrapolated). An agent that
  reports one every minute adds 0.5 GB a year. All of it goes once nobody has reported the finding for as long as claims are kept. The dry run names the findings that keep the most (84b275f).
- A finding that has gone whole starts again, and remembers no run. In 1,000 labs of the model, 11 of 120,337 kept findings ended higher than if nothing had expired, all of them such, and 716 lower.
- An agent's repeats of one run between its first and last still go. A later `void` that covers both of those and not the repeats leaves the run to a copy. We found this by reasoning, and the model never met it.

Topic: Expiry
