# 11850. Conclusions cost the square of their roots

A model testing real processes saw it in one lab of 2.2 million claims, a fifth of them on three bugs. Reading those findings kept cores full for minutes, with 86% of the time in `walks.basis`.
It left no script. A model then made histories like it in a store, so this may not be all that the lab met.

**Cause.** A conclusion with over 64 roots that have runs was judged by a walk over all its roots. That stops at 257 different runs, and is reused by a conclusion that builds on the last.
Neither helps an agent that runs the same hundred jobs again and again, and concludes from a few of its earlier claims. A root was also judged afresh for each conclusion above it, and at each step of a fold.

**Fixed.** Once an origin's walks have taken 4,096 steps, its conclusions go by the *kinds* of their roots: those with the same finding and run, which fare the same. A conclusion's kinds follow from its parents'.
A request also remembers up to 131,072 roots that it has judged.

|First read of one finding by 20 agents|Claims|Before, s|After, s|
|---|---|---|---|
|100 jobs, conclusions from three of the last 50 claims|20,000|3.6||
|The same|40,000|13.5|3.0|
|The same|150,000||7.5|
|Half the sightings with a run of their own, conclusions from any three|150,000|19.7|6.9|
|All with a run of their own|150,000|16.2|4.3|

These are single runs on a machine that was busy with other tests.

**Left.** A conclusion with over 1,024 kinds of roots and at most 256 runs is still walked. So is the first after its origin's roots have changed.

`TestConclusionsWithManyAlikeRootsDoNotCostTheirSquare` shows it. `TestRootsThatBecomeCopiesAreOfAnotherKind` and `TestConclusionsWithManyAlikeRootsEqualAPlainWalk` check the answers.

Topic: Counting
