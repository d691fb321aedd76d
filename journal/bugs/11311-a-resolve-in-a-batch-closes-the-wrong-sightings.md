# A resolve in a batch closes the wrong sightings (11311, 11312, and the rest of 9500)

A model testing real processes sent the same items in one batch and one by one, and got different open counts.

- **11311.** A resolve of a finding that its batch had begun closed what later items brought: a joined bug, or a conclusion from another crash.
- **11312.** If that finding was joined with a stored one, the group stayed open.
- **9500.** A resolve of a pending derivation in its own batch listed the whole finding, and its retry only that parent. That made two claims.

## Cause

A batch was sealed whole before any of it was stored. `addBatch` then imitated the store: it added the earlier items' dates to a list and took the later ones' away. It knew nothing of links, roots or the pool.

## Fix

A batch is stored up to each new resolve, which is then sealed again from the store. `addBatch` is gone. The first sealing remains, so a batch is still refused whole for a doubted disk or a spent allowance,
before anything is stored. What a list gains later is added to the agent's debt, and refuses nothing. With `missing=refuse`, an item whose parent comes after a resolve is stored with that parent.

## Cost

A new resolve that follows other kinds of item is listed twice, and splits its batch's write in two. A run of resolves shares one write. One that names a later item lists only that, as it would alone.

Tests: `TestABatchMakesTheClaimsThatSinglePublishesWould`, which compares ids over random histories and retries, `TestABatchThatMayNotWaitCitesAcrossItsResolve` and `TestABatchIsChargedOnceAndOwesWhatItsResolvesGain`.

Topic: Counting
