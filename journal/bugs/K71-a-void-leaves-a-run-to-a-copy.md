# K71. A void leaves a run to a copy

It was found by reasoning, in [the project's own journal](../design/late-copies-of-a-run.md): expiry kept only an agent's first and last report of a run, and a void of both would leave the run to a copy.

That entry is out of date. A kept finding now keeps every claim with a run, which `TestEveryReportOfARunStaysWithItsFinding` shows with no change to the code. Past a far horizon it is [K12](K12-a-copy-of-an-expired-report-counts.md).

Topic: Counting
