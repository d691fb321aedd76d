# A resolve lists a sighting from after its fix (10920)

The history checker found it, in one run of CI. Ann reports a run, the bug is fixed, and Bob reports the same run later. A resolve with the time of the fix closes both, since a run has the date of its first claim.
Once Ann is revoked, Bob's sighting is the first, and is from after the fix. It stayed closed.

## Cause

`Sightings` listed and named a claim's own date whenever its present times were early enough. A claim that is named is closed whatever its times become.

## Fix

A date after the fix is listed only where it is needed: for a conclusion with several roots that have no run, and for a run of older code, whose copies take that date if it is retracted.

It needs no feature level. The rule by which a list closes is the same, so no stored count changes and every release reads the new lists alike. A retry still gets its first attempt's list.

## Cost

A conclusion that was drawn after the fix may reopen its bug, if a revocation gives its run another date that the resolve did not list. Resolves that are already signed keep their lists.

Tests: `TestAResolveListsNoSightingFromAfterItsFix` and `TestAResolveClosesALaterConclusionFromOlderSightings`.

Topic: Counting
