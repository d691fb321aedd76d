# A finding keeps all its steps, or none

A cut used to keep only a finding's *deciders*: the steps that give the same numbers as all do, whatever comes later. That held while a resolve went by its date.
Once a resolve listed its sightings, any one of them could be the regression. [9700](../bugs/9700-a-cut-hid-a-regression.md) added a rule for that, a review added one for groups,
and [four more bugs](../bugs/9510-9700b-11308-11314-11315-a-cut-thinned-sightings.md) followed.

| Way | Why, or why not |
| --- | --- |
| Keep a sighting for each set of resolves that closes one | It mends 9700b alone, and loads the whole finding. |
| Keep what an absent node may lack | It mends 9510 alone, and nodes must agree on what that is. |
| Keep all sightings that stand | It ends the family. But a voided sighting or a borrowed derivation may have given evidence first, so a cut must still weigh the whole finding for those. |
| Keep all steps | Chosen. Before the far horizon a cut needs no deciders, reopeners or givers, and reads no evidence. |

**Cost.** A model measured a prototype on the journal's lifelike generator: a first cut drops 10 to 11% fewer claims. Findings that reach `--keep-count` stayed whole already, and so did every claim with a run.
A void no longer frees the plain sightings of a finding that stays. A total still bounds the store.

The rule begins at feature level 6, since all nodes must drop the same claims. `marking/deciders.go` serves only cuts below that level.
At level 5, 2,160 cuts of random histories with links, late claims, voids and far horizons left the same digests as those of 0.6.0.

Topic: Expiry
