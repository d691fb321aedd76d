# 11211 and 11215. `finalize` skips two checks

A model testing real processes found both.

The `finalize` of 0.5.0 signs whatever level the nodes know, and asks nothing about sites. This release's then saw the level, and did not ask either (11211).
It now asks at any level, and every node's status warns of several hosts with neither zones nor `--one-site`. Nothing can make the old command ask.

`finalize` also trusted the level that a silent node had last announced. A node that had gone back while cut off stopped for good at the heal (11215).
It now waits until every permanent node has been heard from anew, and checks their releases again. That takes about 5 s, and a lab with a dead node needs `--yes`.

`TestFinalizeAsksForTheSitesOfALabThatIsPastThatLevel` and `TestFinalizeWaitsForANodeThatHasJustFallenSilent` show them.

Topic: Running a lab
