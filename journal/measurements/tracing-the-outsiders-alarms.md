# Tracing the outsider's alarms

A run of [`test/outsider`](an-outsiders-record.md) on fdd3cf9e, with seed 325394, raised four kinds of alarm, and its records were lost.
A model that wrote none of the product ran `voids`, `everything`, `power` and `damage` again with that seed, one at a time on three cores. None raised an alarm: a seed repeats the faults, and not the timing.

So it ran four denser labs, with more keys, runs, retractions, backdated derivations and power cuts. The causes below give the same symptoms. That they caused the lost alarms is likely, and cannot be shown.

| Alarm | Cause | At fault | Evidence |
| --- | --- | --- | --- |
| `methods` 1, where the model has 0 | The model wanted an observation to be sound before it stands. The rules ask only that no earlier standing claim of another origin has used its run. | The model, as a model that tested from outside noticed | Ann concludes from a run, Bob observes that run, and Ann observes it with a method. A node and the corrected model give 1, and the old model 0, with all its other numbers the same. |
| Other counts, in a denser lab | The model let a claim that its key had withdrawn spend its run. The counting rules do not, though a sentence on the field does ([5191](../bugs/5191-a-claim-withdrawn-by-its-key-does-not-spend-its-run.md)). | The model | 10 alarms among 59,677 requests, and none once corrected. |
| A joined list has another finding of a group | Backdated derivations from one parent have one clock. Every node breaks that tie by the findings' ids, and the model went by the claims'. | The manual, which was silent. It now has the rule, and so has the model. | 2 and 64 alarms in two labs, each for one family. |
| A read at 2/5 | `connected` leaves out refilled nodes and one that has rebooted, and reads go by `reached`. | The checker | One read, 0.4 s after all five nodes had lost power. |
| A 410 with no horizon | A pending retraction is taken to be in every finding. | The product: [5880](../bugs/5880-a-pending-retraction-elsewhere-refuses-a-retry.md), which is open | 3 among 11,908 requests. The checker still reports them. |

The checker now adds to `connected` only the nodes that lost a disk, and one that rebooted, since the answering node last covered the whole lab.
It dates damage by when that was done. Damage that a node finds later can therefore still give a false alarm. Three labs with damage gave none, so the alarm in `damage` was not seen again.

**`everything` had never had wrong clocks.** It ran the unchanged build, which ignores the steps, and yet the checker allowed for them. It now runs the build whose clock can be stepped. One run with five permanent nodes and no ephemeral one raised no alarm, nor did one of `clocks`. It has not been run so with all its seven nodes.

None of [the smallest tightenings](the-loose-checks-read-again.md) was made, and the doctoring of records was not run after these changes.

Another model read these changes, and found each allowed by the manual. The rule for `connected` is looser than before: it credits a refilled or rebooted node even if that node is down. Checking `reached` would close the gap.

Topic: Reviews and whole-lab checks
