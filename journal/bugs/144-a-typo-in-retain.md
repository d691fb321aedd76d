# 144. A typo in `retain` deleted for good

Found by a model that tested 0.2.0. A policy that lacked some zeros deleted 98% of a lab with no question. After `retain --all` and a restore, nodes still gave 410, since a horizon could only rise.

[Expiry by cuts](../design/expiry-by-cuts.md) has three guards, each for a typo that is noticed later than the last.

| Guard | Test |
| --- | --- |
| A policy that would drop over a tenth more needs `--yes`. | `TestAPolicyThatDropsMuchIsRefusedWithoutYes` |
| A new policy drops nothing for a grace. | `TestANewPolicyWaitsAGraceBeforeItsFirstCut` |
| A looser policy takes the horizon back, so a restore or a node that was down brings the claims again. | `TestEndingAPolicyTakesTheHorizonBack`, `TestALooserPolicyUndoesACutFromANodeThatWasDown` |

Scripts need `--yes`, the first drop is an hour later, and expired ids read 404 while there is no horizon. The upgrade at first defeated the third guard: see [150](150-upgrade-pinned-a-loosened-horizon.md).

Topic: Expiry
