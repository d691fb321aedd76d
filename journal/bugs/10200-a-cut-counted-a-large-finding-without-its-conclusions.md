# 10200. A cut counted a large finding without its conclusions

A model found it in a review. A cut kept a large finding whole, though its count was below `--keep-count`.

**Cause.** To spare a fold, a cut first counts a large finding's latest steps. One of those may repeat a run beneath an early conclusion, and no list leads from that run to the conclusion. So a copy passed for a witness.

**Fixed.** In a finding that may have conclusions, that short cut counts only sightings with no run or key. The short cut went by each node's own order of claims, so nodes differed on it already, and this needs no feature level.

**Cost.** A large finding with conclusions, whose latest sightings all have runs, is counted by its fold.

`TestALargeFindingIsCountedWithItsConclusions` shows it.

Topic: Expiry
