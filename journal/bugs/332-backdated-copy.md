# 332. A backdated copy of one of two runs adds to the count

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

Found by a model that tested the counts. Ada reports `job-1` and `job-2`, for a count of 1. Bo copies `job-1`, dated a second before hers. He takes that run, she
still stands on `job-2`, and the count is 2.

No function of the claims can mend it. These three claims, in this order of ids, have two histories:

| Claim | The bug | An honest lab |
| --- | --- | --- |
| Bo, `job-1` | a backdated copy | his own report |
| Ada, `job-1` | her own report | her import of Bo's report |
| Ada, `job-2` | her own second run | her own reproduction |

The blocks are the same, byte for byte. The first should count 1, and the second must count 2: it is the ordinary way in which a finding
gets confirmed. What we tried, on paper:

| Rule | Why not |
| --- | --- |
| Origins that share any run count as one | The honest lab counts 1, and anyone can lower a count by citing the runs of others. |
| A run goes to the origin with the most runs | The honest lab counts 1 again. |
| A run goes to the claim that a node accepted first | Nodes with one digest give different counts. |
| Sign the time of publishing beside `at` | It changes the block format, and makes each retry a new claim. An honest report that is published after its copy, as across a split, still loses. |


## Nor can the signing node

[331](331-copy-with-an-equal-time.md) is mended at signing, and the same three lines would move any copy behind an original that the node holds. But the honest lab can send its requests in the bug's very order.
Bo runs `job-1` and mails the report. Ada imports it, and reproduces the crash. Bo's own publish, with its true `at`, arrives last, after a retry or from a nightly upload. The node sees the same requests, in
the same order, at the same times. Moving Bo's claim would dismiss a real second finding of an agent that told the truth, to stop one that gave a false time. With a tie, both times are true, which is why that case differs.

## No rule can do without order

| Who has which runs | As a copy | As an honest lab |
| --- | --- | --- |
| Ada 1 and 2, Bo 1 | Bo imports one of Ada's: 1 | Ada imports Bo's, and reproduces it: 2 |
| Both have 1 and 2 | Both import one folder: 1 | Each runs it, and imports the other's: 2 |

A rule that saw only these sets would chase a ghost or miss a witness in each row. Only the order tells the columns apart, so the fixes for 331 and [466](466-one-folder-imported-at-once.md) make the order true.

The count never exceeds the distinct runs, and `explain` shows both claims' runs.

**A stated limit.** `accepted_at` changes nothing: in both histories Bo's claim comes last. The node believes `at`, and the count is 2. `cannot-tell.txtar` holds that answer, and its remedy, a void of the copy's time.

## Another attempt to refute it

By a model that had written none of the above. The ideas were reasoned, and not built. These two histories still look alike.

1. Ada publishes jobs 1 and 2. Bo then sends job 1 with an earlier, false time: 1.
2. Job 1 is Bo's, who mailed it to Ada. His own upload comes last, with the true time: 2.

| Idea | Why it fails |
| --- | --- |
| Let a backdated claim take a run, but never raise the count. | The second history counts 1, and nodes that got the claims in another order disagree. |
| Have an agent announce each run before it starts. | That would tell them apart, but only for tools that do so. It is a new duty, and no stored claim has it. |

## A further attempt

By another model. We built the rule by which a node moves any backdated copy behind an original that it holds, and ran it on real processes. This bug's case then held, with a count of 1.
But `cannot-tell.txtar` failed with 1 for 2. Its requests are also those of the second history above, so an author whose own upload comes last was called a copier. It was not kept, and both histories stand.

Topic: Counting
