# 371. A resumed watch gave times in 1970

Found by a model that tested the counts. A finding rose, was relayed 300 times and was retracted. Its replayed rise had count 2, times of 0 and `own_evidence` 0.

Past 256 claims, an overtaken event took its count from its own moment and its times and evidence from the present, to save work. We removed that rule. Counting only steps towards the 256 would have passed the case,
and left the bug for 300 repeats, which is what `TestAnOvertakenEventHasTheNumbersOfItsOwnMoment` uses. It got `[2 0 0 0]` without the fix.

The cost falls on a reader with `changes=true` that is far behind on a finding of many witnesses. With 2,000 origins of five runs each, its 1,999 events took 0.04 s with the wrong numbers,
and 8 s when each was reckoned from the start. A dossier now keeps a reckoning that follows such a reader, which brings that to 0.5 s. Each event still passes over the finding's fates and evidence once.
`claims` and `relays` are still today's, since the index keeps no history of them.

Topic: Watches and the pager
