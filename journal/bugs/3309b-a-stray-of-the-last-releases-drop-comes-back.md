# 3309b. A stray of the last release's drop comes back

Found by a model that tested from outside. A second record that the last release left of a claim, which it then dropped, still comes back at a
rebuild.

**Steps:** as in 3309, but the last release meets the damage and makes the drop. A is then upgraded, and its index removed.

**Right:** every node still says open_count 1, and holds 203 claims.

**Promise:** "a drop is never undone" (docs/expiry.md).

**Cause:** internal/store/strays.go knows a spare record by its claim being held. One whose claim has gone looks like a record that was left out.

**Fix.** A sound record is in the index, in the pool, noted as left out or stranded, or dropped. So take a record from before the last drop which a replay must put in the pool.
If the store had noted no loss, this start finds none, and the claim is from before the horizon, it was dropped. It leaves the pool before anything is released, and goes with the next drop.

Asking the old index was no use, since that is gone in each rebuild. In any doubt the record is still accepted: after new damage, with stranded records, or if the rebuild is cut short.

**Tests.** `TestARebuildBringsBackNoStrayOfADroppedClaim` and `TestAfterNewDamageNoStrayPassesForDropped`.

Topic: Expiry
