# 653. Publishes got `local` beside a healthy peer

Found by a model that checked recorded histories. It is what remained of [523](523-one-hiccup-delays-the-hedge.md).

**How it showed.** One peer had been paused for 3 s and then went silent, and the other stalled for 0.1 s. About 7 publishes of 250 waited 2 s and got 202 `local`. Nothing was lost.

**Cause.** While the healthy peer owed an answer, the node asked the silent one. It then waited 2.5 times that peer's usual time, which the pause had made longer than a publish's 2 s.

**Fix.** A publish waits at most 1 s for one peer, or the quickest peer's patience if that is longer (`lastHedge` in `mesh/copies`). A handover has no caller waiting, and keeps its patience.

**What failed.** The first form bounded the wait by 1 s alone, so it also acted in an overload, where all peers are slow. Two of the simulation's overload tests then failed 5 times in seeds 1 to 16, against once before. Over seeds 1 to 80 the present form fails them 17 times, and the code before it 16 ([818](818-overload-tests-fail-on-some-seeds.md)).
If every peer has lately been slow, a silent one can therefore still use up a publish's 2 s; we have no case of that.

Bounding the wait by the quickest peer's alone would answer sooner. But in a large lab it would ask the second keeper after 24 ms for 40, which then has to flush.

**Test.** `TestAPeerThatWasSlowAndIsSilentTakesNoPublishAlone` fails without the fix on seeds 1 to 4. Its first form passed without the fix: the first stall had raised the healthy peer's own usual time, so a second one as long did not make it late.

In the first case, three runs then had 250 of 250 stored, where the old program had 8 `local`.

**Cost.** Such a publish still takes 1 s. No format or protocol changed.
