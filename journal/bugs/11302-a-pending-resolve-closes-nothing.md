# A pending resolve does not close even its parent (11302)

A model testing real processes resolved, in a split, a claim that its node lacked. The claim's id had a later clock than its date, as a conclusion by a slow clock has, or an observation that follows a retraction. After the heal nothing was closed.

## Cause

The resolver knows only the id, and lists its clock. The count asked for the claim's `at`.

## Fix

From level 6 such a resolve begins its names at the parent's clock, where it began them at 0. One that names its parent so closes it, whatever its date.

The rule could have been "a named claim whose clock is listed". But that changes what stored resolves close, so the count would have had to know the level, and every index, watch and proof to follow its rise.
With the mark in the block, a count still follows from the claims alone. Older releases make the mark only by chance, in a list of over 32,768 claims, where a named parent is closed anyway.

## Cost

A pending resolve that was signed below level 6 still closes nothing in this case: resolve again. A retry asks for one more id.
The `verify` of 0.6.0 refuses a proof in which the new rule matters, since it counts more open than the node that signed it.

The store's oracle, the model of `test/counts` and the history checker know the rule. Tests: `TestAPendingResolveClosesItsParentWhateverItsDate` and `TestAPendingResolveKeepsItsIDAsTheLevelRises`.

Topic: Counting
