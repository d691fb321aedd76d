# 4615. A stale imported block spreads

Found by a model that tested from outside, in the fix for [175](175-assume-ready-skipped-the-reclaim.md). As [4614](4614-a-stale-copy-spreads.md), for a node that imported a pending block and slept until that had expired.

**Fix.** A node copies another's claim from before the horizon only if that node is away, ephemeral or off the roster. Test: `TestWhatMayHaveExpiredGoesToNoOtherPool`.

The importer itself still says 202 until a purge, as it always has.

Topic: Expiry
