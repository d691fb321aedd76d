# 560. A watch stopped delivering on findings with many runs

**Found by** a model that tested the counts. Fuzzers met the same 40 crashes 400,000 times, each job with its own `run`. A watch then fell behind for good. At d75eae1 the case did not even end in 600 s, since
publishing had slowed in the same way: each reply says whether its claim stands.

**Cause.** Any finding with a run and two signers might hold a copy, so readers worked its count out from all its claims. They keep 64 MiB of such findings, which is about 260,000 claims. Past that, most claims
loaded their whole finding again, at 3 µs for each claim in it.

**Fix.** Three steps, in the order that we took them.

| Step | What it did for the case |
| --- | --- |
| A watch that has loaded a large finding looks ahead to its next news, and passes over its claims until then. | Nothing that showed, since the case never got past its filling. In a test, the watch's work fell from 8.4 GiB allocated to under 1. |
| A batch's replies judge their claims a finding at a time. | The filling ended in 40 s. But each batch still loaded all 40 findings, and took 1.2 s. |
| The writer notes each run of a finding in a new table, and marks the finding once a second enrolment reports one. Until then nobody goes over it. | The case holds: the event came after 0.17 s. |

The third is the cause's fix. The first two stay, since one copied import brings a finding back to the slow way. A larger cache would only have moved the limit.

**Tests.** `TestRunsThatNobodySharesTakeNoWalk` printed "it took 6431 KiB" without the third step, on a third of its present size. `TestEachLargeFindingIsReadOnceThoughTheyDoNotAllFitInMemory` printed 8445 and 8174 MiB without the first and the second.
They count bytes allocated, so they need no clock. `TestAWatchThatIsBehindOnLargeFindingsTellsAllThatALiveOneDid` guards the looking ahead. `verify` checks that no unmarked finding has a shared run.

**Cost.** The index changes its format. A claim with a run that joins a finding costs a look-up and an entry. Where over 260,000 claims lie in busy findings that each hold a copy, a retraction or a resolve,
a watch's delay is the time to read those findings once, and a publish to one reads it.

Topic: Watches and the pager
