# 11306 and 11313. A keeper discarded the last copy of a conclusion

A model testing real processes found both. A conclusion was pending with two copies, and its own node's disk was lost. The horizon passed, and then its parent came.
The keeper discarded the conclusion, though it had the verdict of `--keep-verdict` (11306), or though a second one beside it made a count of 2 (11313).

**Cause.** A keeper judged each old copy alone as it left the pool, by a short restatement of the marking's rules. That lacked the kept verdict, and could not see the next copy.

**Fixed.** A keeper accepts every old copy, and the next cut judges it by the real rules. It still discards a relay that the policy drops, but not one that another claim waits for:
a conclusion from that relay would have waited for ever.

**Cost.** A conclusion that had expired elsewhere can return until the next cut. What a cut keeps is unchanged, so this needs no feature level.

`TestTheNextCutJudgesAnOldConclusionThatLeavesThePool` shows all three.

Topic: Expiry
