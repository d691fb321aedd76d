# The heal of a lab that is short of CPU

On 1,000 real nodes with a quarter of a core each, 0.6.0 took 127 s to agree after a ten-minute split, against the promised 60. The hardware's limit is about 6 s.
A model repeated the miss on 48 processes with twelve cores, where the limit is 32 s, and found four causes. **The figures here are of its prototype**, which differed only as noted.

| Cause | Rule | Test |
| --- | --- | --- |
| The gate for bulk work left 28% of the cores idle, with no live work to protect. | In a split's heal, while the lab acknowledges under 50 claims a second, a backlog gets its node's whole share. | `TestAHealGivesWayOnlyToALabThatPublishes` |
| A node that had pulled 4,097 claims from its own side took itself for fed, and gave up every comparison with a busy peer. One stalled for 50 s. | Only a complete pull from the other side, or from a peer that is not busy, counts. A node between two parts says that it is busy. | `TestANodeThatHasHadAPartOfABacklogGoesOnAtOnce` |
| Every node of a crowded machine took all its processors: 28.5 µs a claim on eight, and 21.1 on one. | With under a core for each node, it widens only on measured use. | `TestANodeWidensAheadOfWorkOnlyIfItHasACoreToItself` |
| The trees joined before the copy, so a root could not accept the other side's live claims. They went through pools, and came again. | No uplink is taken across a split until the backlog is here. **Not in the product:** see below. | |

Seconds until agreement, with each rule alone. Each figure is one run of 24 nodes on six cores.

| | None | Gate | Fed | Processors | Trees | All |
| --- | --- | --- | --- | --- | --- | --- |
| Pinned and quiet, 200,000 claims | 60; 65 | 35; 34 | 43; 43 | 50; 60 | Not run | 26 |
| Under load, 150,000 | 37; 30 | Not run | Not run | 32; 27 | 32; 29 | 27; 25 |

On the 48 nodes, all four made 102 and 113 s into 56 and 57, and under load 88 and 95 into 59 and 65.

## What did not work

- **The whole share under load too** took 53 s, but a publish's median went from 9 to 139 ms, and 240 nodes refused 150 reads.
- **Resting twice the wait, and not 16 times,** took 33 s, against 26 with the whole share.
- **Keeping the trees apart by the peer's watermark alone** made a node that already had the backlog drop each new uplink and compare again: six dials a node, where a simulated scenario allows five. Letting a node that is fed join at once mended that, and the simulation then passed on four seeds.
  That form is [kept as a patch](../paths/trees-apart-until-the-backlog.patch). It adds a rule whose own gain is within the noise above, and it masks three others in their scenarios: a search that outlasts a pull, young claims from an earlier cut, and a heal that is no result of an overload. Those would need scenarios with a short or uneven split first.
- The stall of the second cause shows in the simulation only with hundreds of thousands of claims, where a comparison is dear before it lists its first id. Even then it lasts seconds: up to 3.4 on twelve seeds, against 0.7 with the rule.

## Costs

In the prototype the first rule raised the p99 of reads in a quiet heal from 25 to 114 ms. It is a threshold, and 51 claims a second bring the idling back.
The third also narrows the roots and replays of a crowded machine, for up to half a second.

Topic: Spreading claims
