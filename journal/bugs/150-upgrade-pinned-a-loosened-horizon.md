# 150. The upgrade deleted what a loosened policy keeps

Found by a model that tested the upgrade, at 8ea00bc.

## How it showed

A lab of 0.2.0 had a typo, `--claims 200`, which was then corrected. One node had been down throughout, and held the only copy of 9,800 claims. After the upgrade it
deleted them within seconds, with no grace. A restore of them was deleted again, and an observation dated yesterday got 410.

## Cause

0.2.0 stored a bare horizon, and a cut also names its policy. The upgrade named the latest. So the typo's horizon passed for one that the corrected policy had made, and never went back.

## Fix

A bare horizon stands only if no policy was ever looser than the one before it. Whichever made it, the latest then allows it too. Otherwise the node starts at no cut.

| Option | Why not |
| --- | --- |
| Always start at no cut | Safe, but in every upgraded lab the expired ids would read 404 for a grace, and a node that had been down would bring its old claims back. |
| Name the first policy | The horizon would be judged by that one's `--at-least`, and go back in a lab that had only tightened. |
| Work out from the dates which policy made it | 0.2.0 did not record when it collected. |

A node that has missed the correction names the typo's policy, and goes back once it hears.

## Test and cost

Without the fix, `TestABareHorizonStandsOnlyIfNoPolicyWasEverLoosened` printed "the horizon is 1000000000, and should be 0". The recorded lab of 0.2.0 has only one policy, which is why it showed nothing.

A lab that once loosened its policy has no horizon for one grace after the upgrade, even if its latest policy made the horizon.

Topic: Expiry
