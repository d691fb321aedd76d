# 466. Agents that imported one folder of logs at once counted several times

> Superseded in part by [An import says who ran the tool](../design/an-import-says-who-ran-the-tool.md).

**Found by** a model that read the fixes and tried to break them.

**How it showed.** Five agents that ran `import crashes/*.log` together got a count of 2 or 3 in most rounds, and 1 when they took turns.

**Cause.** Each file is a run, and a run goes to its earliest claim. Each batch was dated as it was sent, so different agents were first with different files.
A JSON Lines file with two runs of one finding had the same fault between its batches.

**Fix.** One command has one time, that of its first batch (`importer/clock.go`). Whoever began first is then first with every run, on any node and whatever has arrived, and in any
order of the files. Lines of JSON Lines are a microsecond apart, since a resolve must stay between the lines around it. The rule of counting is unchanged.

**What did not work.** We looked first for [a rule of counting that needs no order](332-backdated-copy.md#no-rule-can-do-without-order). There is none. Nor can a node mend it at
signing, as it does [331](331-copy-with-an-equal-time.md): imports that race have no original yet. Spacing results a microsecond apart as well would let an agent with a longer list of files
fall behind one that began after it.

**Test.** `TestAnImportDatesEveryFileByItsOwnStart`. Without the fix its four files were dated over 8.5 ms. The first case now gives counts of 1, 1 and 1.

**Cost.** A claim's `at` may be up to an hour before it was sent. Then the time is taken anew, or a throttled import could fall behind a short horizon and never finish. Lines from a pipe are
dated as they come, since they may be news. Results of one finding have one clock, so their hashes say which is the witness.

**What is left.** Agents can still share out the runs if each imports the files with a command apiece, pipes in over 4,000 lines, or takes over an hour, or if two begin in one microsecond. With a command
apiece, the requests are those of agents that each publish their own run and then the other's, which must count 2.

What is left is [open, with a case](../design/corners-that-had-no-test.md).

## Another attempt to refute it

By a model that had written none of the above. The ideas were reasoned, and not built. These two histories still look alike.

1. A job leaves two logs. Ada imports the first, Bo both, and Ada the second, with a command for each: 1.
2. Ada's run wrote the first and Bo's the second. Each imports its own and the other's, in that same order: 2.

| Idea | Why it fails |
| --- | --- |
| Count origins with equal sets of runs once. | Two witnesses that exchange logs fall to 1. |
| Take a folder for a run. | Fuzzers of many agents write to one shared folder. |
| Have `explain` say that two witnesses hold the same runs. | It would say so in both, and changes no count. |

**An import of over an hour is no such pair**, since the importer knows when it began. It could keep that date until the horizon comes near. But a claim that was acknowledged a moment ago would then be among the next to expire, and a log that grew meanwhile would be dated before a resolve that it follows.
That trades a false witness for a loss or a hidden regression. Left to try: keep the date only for files that are unchanged since the start, in a lab with no policy of expiry.

## A further attempt

By another model. A claim could record when its file was made, and by which user, so that a run goes to the file's owner and not to its first importer. But agents that share a folder share a user, and a download has a new owner and time.
Or the commands of one shell could share a date, by their parent process. But that shell may be a loop that has run for days, and its new crashes would be dated before their resolves. These were reasoned, and both histories stand.

Topic: Importing
