# 11214. The `void` of 0.5.0 leaves what its dry run promised

A model testing real processes ran that release's command on an upgraded lab. It exited 0 and left a backdated claim, since it reads `spans` and the node now gives `named`.

The two commands send the same request, so the node cannot tell them apart.

| Option | Outcome |
| --- | --- |
| Give `named` only when asked, or count those claims as uncovered too | Not built. The `void` of 0.6.0 would then fail. |
| Work out spans again | Not built. It brings back the search for shared dates, and still could not warn of those. |
| **Give `spans` as a sentence** | Chosen. The old command cannot decode that, so it fails and says what it has not voided. Later ones ignore it. |

The way out is to use a later command. `TestAVoidCoversWhatWasMadeInItsSpanAndDatedJustBefore` shows it.

Topic: Running a lab
