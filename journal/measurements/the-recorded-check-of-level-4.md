# The recorded check of level 4

Topic: Reviews and whole-lab checks

A model that wrote none of the product recorded what clients sent and got while nodes failed under load, and held the record against the promises. It took over another such model's recorder and checker.
The last run was on 35632ea4, which has the last fix: later commits change only tests and documents. It ran the unchanged program in 36 small labs, for 60 s of faults each, on seeds 29459 to 29494.
The labels below are the checker's own.

| Recorded | |
| --- | --- |
| Publish calls | 142,475, with 369,291 claims, retries included |
| Claims answered as stored | 281,488 |
| Reads, and fresh reads | 114,227 and 9,074 |
| Events of streams, and reports of pagers | 3,900,316 and 508,622 |
| Faults | 235: kills, pauses, splits, power cuts, lost, old, full and damaged disks, wrong clocks, changes of the roster, and upgrades from de97a1f |

No acknowledged claim was lost where a promise covers it. The nodes agreed within 60 s, and no count differed from the written rules. Of the 36 labs, 27 had no alarm.

| Alarm | Labs | Verdict |
| --- | --- | --- |
| A retry from before its node's refill or reboot got 410 (25 times) | 8 | The refusal that the changelog lists. See [5880](../bugs/5880-a-pending-retraction-elsewhere-refuses-a-retry.md). |
| A pager paged again after a resolve (11) | 1 | Has the shape of known bug 409. |
| A pager reported fewer rises than its node's watch did (2) | The same | **Not traced.** It told 3 of 4 and 2 of 4, in a lab with lost disks and a policy. Its last word on each finding was right. |
| A feed got 410 after a power cut during slow flushes (6) | 1 | The documented limit: an event waits at most 0.5 s for its flush. |
| An answer at 4/5 lacked claims after a lost disk (66) | 1, of two releases | Put down to de97a1f's bug 1945. |

## Before the last fixes

At cd7f4c3e, 58 runs with 379 faults found seven bugs. 5960 to 5963 and 5965 are fixed, and 5964 and 5966 are [open](open-bugs.md).

## What it does not show

The checker caught all 41 spoilings of its records, and reports de97a1f's known bugs on that release. Its model of the counts is that of `test/outsider`, corrected twice, and so no second reading of the rules.
Its authors loosened some rules after tracing false alarms, and under a policy it excuses every 410 of a stream.

It judged storing, ancestry, counting, joining, coverage, expiry, streams, pagers, backups, exports, proofs, upgrades from de97a1f, imports of crash logs, and MCP, each wholly or in part.
It did not judge scale, speed, overload, the client libraries, the page, `next`, most import formats, older upgrades, dishonest peers or HTTPS.
