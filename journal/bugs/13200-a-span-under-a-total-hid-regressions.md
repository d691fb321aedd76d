# A resolve's span under a total hid regressions (13200)

A total drops a finding's oldest sightings, so a later resolve cannot list them. If an absent node or a restore brings one back, it reopens the bug
([11314 and 11315](9510-9700b-11308-11314-11315-a-cut-thinned-sightings.md)). An unreleased fix had each resolve also list every date before its node's far horizon.

A model testing real processes then stepped a lab's clocks back past that horizon. Each resolved bug that was seen again got 201, and stayed closed.

## Cause

The fix took it that no later claim can be dated within the span. But the horizon goes back with the lab's time, and a signed span does not.

## Fix

The span is taken out. To date new observations past it would not do: a run, a `built_at` or an `at` fixes a date, and the observer's node may lack the resolve.
The history checker had taken the span from the block on trust. It now allows none.

## Cost

11314 and 11315 remain past the far horizon. That pages falsely, and another resolve mends it, whereas a hidden regression tells nobody.

Tests: `TestASightingReopensABugOnceTheFarHorizonHasGoneBack` and `TestAResolveClosesNoDateThatItsBlockDoesNotList`.

Topic: Expiry
