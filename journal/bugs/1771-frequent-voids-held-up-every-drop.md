# 1771: Frequent voids held up every drop

CI found this. `TestExpiryThroughAllFaults` failed three times running with "the horizon stays".

**A wrong guess.** The machine had 200 to 400 runnable threads each time, and the test had failed from starvation before, so we passed over the first two. The first, which had no links, may have been that.
On ten cores of its own a marking of 165,000 claims still took 12 s, the same as on the busy machine.

**What went wrong.** A void that comes after a marking makes it judge findings again. That covered every finding with several steps, and now every link and group too.
A log of each task showed it: with 140,000 claims, following one second of new claims took 1.4 to 3 s. The test voids every 1 to 3 s, and a drop needs one quick pass, so drops came late or never.
Judging groups again was a third of expiry's CPU, and judging them at the start another fifth.

**The fix.** No rule can keep more of a finding that has no doomed claim. So a marking lists those that have one, once, and judges only them again. It starts on groups from the same list.
The work now follows what is to be dropped, not what stays. A void still costs a pass over the old claims that have a key.

`TestNewRecordsCostNothingForFindingsThatStayWhole` failed before. `TestRecordsAfterTheMarkingLoseNothingOfJoinedFindings` compares such a marking with a new one, and passed on 600 seeds.

**More slack.** Two thirds of what was left of a marking went in asking whether a finding has `--keep-count`, mostly in walks over its conclusions' roots. Two origins' plain observations often settle that with no walk (`counting.SurelyCount`).
On a store of that test with 171,000 claims, a warm marking took 1.1 to 1.3 s of CPU with it and 1.7 without. The store's oracle checks the short cut on every finding.

**CI's share.** Cores of its own would not have mended this, as that run showed. But with the bug fixed, the 16 nodes used 13 cores beside CI's other jobs, and waited for one longer than they ran.
At 600,000 claims a cut then outlasted the test's minute, and it failed once more. So the simulations and the race detector now wait for it. The test itself is unchanged.

**Still open.** It failed in the same way at d068c2e, at a load of over 200, where one marking took 31 s. `pause.Paced` rests four times as long as its work ran by the clock, which includes the wait for a core. Pacing by processor time is untried.

Its case is `test/open/long/1771-a-cut-stalls-on-busy-cores.py`. Beside 150 busy loops on one core, a cut of 300,000 claims took 45 s, and one of 600,000 over a minute, in one run each.

**With [remembered counts](../design/remembering-counts.md)** the test's own cuts take about a quarter of the CPU. The case still fails: its cut took 84 s, in one run on a busy machine, and 3 s with no loops.
It is a node's first cut, and drops every claim, so nothing remembered helps. A 151st of a core for a minute is 0.7 µs for each claim.

Topic: Expiry
