# An outside test of ephemeral nodes and totals

A model that had written neither tried to break both, on real processes. It found [1540](../bugs/1540-a-new-machine-escapes-reach.md) and [1541](../bugs/1541-the-index-outgrows-a-total.md).

## What held

Nine runs of about 70 s had 1 to 6 permanent nodes and four slots, run with `--data`. A machine was replaced every 5 s, by an empty disk or an old one. Runs added two machines in a slot,
sides with no or one permanent node, ephemeral bridges, a zone destroyed four times, a total, and heals in labs of up to 900,000 claims.

None of about 70,000 201s was lost where that could be checked, which is with no policy. No retracted claim counted again, no pager missed a page, no read under 45% was answered,
none at full `connected` lacked a claim, and no node refused one over 12 s after a fault. A tenth run had taken one-copy 202s in a destroyed zone for losses, and was run again with that mended.

**That says little of receipts.** A build whose keeper gave none for ephemeral claims passed two such heals too. Only the simulation catches that.

| Tried once | Outcome |
| --- | --- |
| Retries and retractions from the next machine | 503 `undecided`, or pending. All counts ended right. |
| A pending claim's node dies, and each holder is wiped in turn | It is accepted when its parent comes. |
| A bundle from before `zones require`; a holder that changes zone; a drain beside ephemeral nodes alone | No false 201, and no false drain. |
| A bundle from before a revocation | The agent can get a 202 in the first moments. |
| A rekeyed bundle over old `--data` | It works. The old bundle gives 401. |
| Every permanent disk is lost | A running ephemeral node refills them, and an empty one founds nothing. One that had been stopped ends the wait too, and the lab answers without the later claims. |
| A total, through old disks, a split, two restores, loosening and tightening | No count rose, in 7,022 looks at 18 findings. |

## The checks that had been changed

| Check | Verdict |
| --- | --- |
| Under a total the checker pinned nothing | Too weak: it ignored the far horizon. The audit now wants one on all nodes, and holds the findings after it to the old rules. But in one history of `TestATotalThroughFaults` that was read, both horizons ended equal, so that test needs a larger total to gain much. |
| Every retracted claim with a key stays | Too strict, and it failed on a sound history. An earlier kept claim with the same names now stands in. That history passes, and fails with the stand-in taken out. |
| `judgeNotRaised` | Weaker than it need be: it skips each finding with a void, and nothing wants a voided key kept. Not changed. |
| `load` under a far horizon | Weaker than it need be: findings wholly after that horizon lose their lower bound too. Not changed. |
| `TestAPeerSaysWhatStoodBeforeAStoreWasFilled` | Stricter than the test of dates, but it lost the backdated claim that comes after the fill. Not changed. |
