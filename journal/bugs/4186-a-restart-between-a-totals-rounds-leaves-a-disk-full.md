# 4186. A restart between a total's rounds leaves a disk full

Found by a model that tested from outside. All nodes restarted after the first cut under a total of 300. All 1,200 claims stayed. No release had this.

**Cause.** The second round needs to know how many claims the first kept, which was only in memory.

**Fix.** The manifest keeps that number, with the cut that it is of.

**Test.** `TestATotalsRoundsGoOnAfterARestart`.

## A failure of its script after the fix

At cd7f4c3e the tester's script still ended with all 1,200 claims and a 507, in 3 runs of 6. The restart was not the cause.

The script fills the disk in about a second, and its `--step` is a second. The far horizon moves by whole steps, and leaves at least the total after it. So if the last step has fewer than 300 claims, the one before it stays too, and that was all of them.

| The fill | Build | Restart | Claims that stay, of 1,200 |
| --- | --- | --- | --- |
| Within one step | cd7f4c3e | No | All, in 2 runs of 2 |
| Within one step | de97a1f | No | All, in 2 of 2 |
| 200 claims a step | cd7f4c3e | Yes | 400, in 6 of 6 |
| 200 claims a step | cd7f4c3e with this fix undone | Yes | All, in 2 of 2 |

So the fix holds. A store can stay over its total by one step's claims, and a disk that one step has filled stays full until later claims come or the step is shortened.

Topic: Expiry
