# A finding that stays keeps its sightings

A cut used to keep only a finding's *deciders*: the steps that give the same numbers as all do, whatever comes later. That held while a resolve went by its date.
Once a resolve listed its sightings, any one of them could be the regression. [9700](../bugs/9700-a-cut-hid-a-regression.md) added a rule for that, a review added one for groups,
and [four more bugs](../bugs/9510-9700b-11308-11314-11315-a-cut-thinned-sightings.md) followed.

| Way | Why, or why not |
| --- | --- |
| Keep a sighting for each set of resolves that closes one | It mends 9700b alone, and loads the whole finding. |
| Keep what an absent node may lack | It mends 9510 alone, and nodes must agree on what that is. |
| Keep all steps | Built first, since a cut then needs no deciders, reopeners or givers before the far horizon. It made [three new bugs](../bugs/13250-13251-13252-a-finding-kept-too-much.md): what one agent repeats or sums up never expired. |
| Keep all sightings that stand, unless over 128 plain ones are old | Chosen. It ends the family for all but floods, which are thinned as before. |

The 128 was not tuned. It must be far below the smallest total or disk that a flood could fill, and above what an agent that reports one bug by hand will reach.
Under a small total it is [less](../bugs/13350-repeats-of-several-findings-filled-a-total.md). It counts only old claims, on which all nodes agree.

**Cost.** A finding that stays keeps up to 128 more old sightings. Findings that reach `--keep-count` stayed whole already, and so did every claim with a run.
A model measured a prototype that kept all steps on the journal's lifelike generator: a first cut dropped 10 to 11% fewer claims. The chosen rule keeps less than that, and was not measured.

The rule begins at feature level 6, since all nodes must drop the same claims.
At level 5, 2,160 cuts of random histories with links, late claims, voids and far horizons left the same digests as those of 0.6.0.

Topic: Expiry
