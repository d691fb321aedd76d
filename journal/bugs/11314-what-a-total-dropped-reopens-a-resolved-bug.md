# What a total has dropped reopens a resolved bug (11314 and 11315, under a total)

A model testing real processes had a total thin a finding's old witnesses, and then resolved it. A node that had missed the drop (11314), or a restore (11315), brought some back.
The resolve could not have listed them, so they passed for a regression, and later cuts kept them for that.

## Fix

From level 6, a resolve also lists one span for all origins, from 0 to its node's far horizon or to its fix, if that is earlier. Its names begin there. The format allowed that already.

The near horizon would have served labs with no total too. But it can be hours old, so the span would hide more regressions that a slow clock has dated.

## Cost

A sighting from before the far horizon is closed even if the resolver never held it, and so is a conclusion from one. No node takes a new claim with such a date, so only one that was away or a restore can bring it.
The history checker reads the span from the block.

Tests: `TestAResolveClosesWhatIsDatedBeforeTheFarHorizon` and `TestTheLongestListHasRoomForAllThatIsOlder`.

Topic: Expiry
